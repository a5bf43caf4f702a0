# A repeated sign-up paid again

Status: fixed. Rank 3. Promises: C2.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Each repeat extended the term.

**Cause.** The quota's purchase always asked for a month from now.

**Fix.** It is skipped if the bucket has the quota.

**Failed attempts.** None.

**Cost.** One query per such request.

**Test.** `invalid_sign_up_fails_alone_and_a_repeated_one_is_free`.
