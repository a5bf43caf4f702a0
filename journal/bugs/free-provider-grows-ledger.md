# A free registration could append records without limit

Status: fixed. Rank 3. Promises: I5.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Alternating `DeclareLag` and `FinishRecovery` added 5,000 records in 40 s.

**Cause.** A declared lag had no allowance.

**Fix.** It has one, and has no effect for a provider without a bucket.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `lag_periods_need_a_bucket_and_are_limited`, which fails under version 2 of the rules.
