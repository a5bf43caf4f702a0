# The runbook's step after an accepted ledger loss erased a moved bucket

Status: fixed. Rank 1. Promises: B2, W2, L4.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three providers first registered, and received a bucket, in the period that `ledger resume --accept-data-loss` gave up. They exited,
and the runbook told their operators to empty the only copies.

**Cause.** `check_registration` repeated lost registrations only if the ledger had an earlier one.

**Fix.** It repeats the first one too.

**Failed attempts.** None.

**Cost.** A provider also joins a ledger that was reset with the same keys, and keeps the buckets that this ledger does not know.

**Test.** `providers_whose_first_registrations_were_lost_keep_a_bucket_that_moved_to_them`.
