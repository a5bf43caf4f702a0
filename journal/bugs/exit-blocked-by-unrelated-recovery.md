# An exit waited for its destination's recovery of other buckets

Status: fixed. Rank 3. Promises: O11, M12.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The stake stayed locked.

**Cause.** No challenge started during a recovery from a disk loss.

**Fix.** Release challenges do, and are repeated without a verdict until it ends.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `disk_loss_before_the_migration_does_not_delay_the_release`.
