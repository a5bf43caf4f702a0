# After an accepted ledger loss, providers are slashed for a bucket that its owner deleted

Status: fixed. Rank 1. Promises: E8, L4.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `ledger resume --accept-data-loss` gives up a bucket's migration and its deletion. Two honest providers lose 500 credits each and are
evicted.

**Cause.** The former primaries [restore the migration](lost-migration-strands-bucket.md), which challenges the new ones. Those deleted the log when
the ledger closed the bucket, and nothing restored that record.

**Fix.** A primary stores the ledger's signed proofs of each closure and of the activations before it, and submits them after a loss. The owner can
create the same bucket again if its creation was lost too. So the ledger accepts a closure only from a primary, and only if it is later than the
creation. A primary that has a log of the bucket submits none.

**Failed attempts.** None.

**Cost.** One command in version 3 of the rules. For each closed bucket, a primary makes at least three ledger reads and keeps one file for good.
Nothing is restored if all three stopped between the closure and that write.

**Test.** `providers_restore_a_deletion_that_an_accepted_loss_gave_up` and `closure_is_restored_only_by_a_primary_of_a_bucket_that_preceded_it`.
