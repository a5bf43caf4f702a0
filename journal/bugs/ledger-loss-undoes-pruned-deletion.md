# After an accepted ledger loss, a bucket that was deleted under 0.3 is open again

Status: open. Rank 4. Found by an independent model-run test.

**Class** unrestored deletion.

**Trigger** Ordinary faults. A bucket is deleted under 0.3, and the record is pruned before the upgrade. The ledger later resumes from a backup that predates the deletion.

**Got** The deletion is not restored within 60 s. `head` exits 4 with "the bucket has moved to other primaries".

**Expected** Providers restore the deletion, and the command exits 1, as without pruning.

**Cause** The ledger no longer accepts the stored single-signer proof. `store_closure` (bucketlog-provider/src/ledger/restoration.rs) cannot replace it once the record is pruned.

**Same mistake** None found.

**Repeats** 2 of 2. The control passes.

**Test** None. Its reproduction runs an earlier release, and no fixture is recorded yet.
