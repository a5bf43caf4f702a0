# A bucket in an extended grace period could not be challenged

Status: fixed. Rank 2. Promises: C5, B7.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** After a ledger outage, `account audit` passed a primary that had dropped everything.

**Cause.** Challenges ended with the nominal grace period, and deletion only after its extensions.

**Fix.** A bucket can be challenged, and is sampled, until it is closed.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `bucket_can_be_challenged_until_it_is_closed`, which fails under version 2 of the rules.
