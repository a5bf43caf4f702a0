# A repair ignored the delegation's operators

Status: fixed. Rank 4. Promises: C8.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Buckets moved to unlisted operators although a listed one had capacity.

**Cause.** The choice did not read the delegation.

**Fix.** Listed operators come first. A strict list would leave some buckets with two copies.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `repair_prefers_the_operators_that_the_delegation_lists`, which fails under version 2 of the rules.
