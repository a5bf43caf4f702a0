# An owner keeps an expired bucket for free with a migration that stalls

Status: fixed. Rank 3. Promises: C5, O12.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the grace period, the owner requests a migration to a provider that copies nothing. `provider prune` skips the bucket.

**Cause.** `find_closable` ignored only an open resumption.

**Fix.** No open migration protects an expired bucket. The closure aborts it.

**Failed attempts.** None.

**Cost.** A bucket can be pruned while it moves, once its grace period has ended.

**Test.** `open_migration_does_not_prevent_the_deletion_of_an_expired_bucket`.
