# After an accepted ledger loss, repeating a lost migration deleted every copy of the bucket

Status: fixed. Rank 1. Promises: B2, W2, M5, M8, L4.

**Found by** an independent model-run test of the feed's resumption.

**Symptom.** `ledger resume --accept-data-loss` gave up a finished migration. The owner repeated and cancelled it, and the new primaries deleted the only copies.

**Cause.** The ledger released them as the destinations of an aborted migration. A release ended any role, also an active one, because a pruned feed may
lack the activation before it.

**Fix.** An active primary ignores a release. Only a later activation or the bucket's closure ends its role. For a pruned feed, the ledger now repeats the
activation before the release. Providers then [restore the lost epoch](lost-migration-strands-bucket.md).

**Failed attempts.** None.

**Cost.** The answer about missed records has one activation for each bucket that the provider has left.

**Test.** `release_without_a_later_activation_leaves_an_active_primary_its_copy`. Without the fix the primary retires.
