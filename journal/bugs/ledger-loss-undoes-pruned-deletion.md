# After an accepted ledger loss, a bucket that was deleted under 0.3 is open again

Status: fixed. Rank 4. Found by an independent model-run test.

**Class** unrestored deletion.

**Trigger** Ordinary faults. A bucket is deleted under 0.3, and the record is pruned before the upgrade. The ledger later resumes from a backup that predates the deletion.

**Got** The deletion is not restored within 60 s. `head` exits 4 with "the bucket has moved to other primaries".

**Expected** Providers restore the deletion, and the command exits 1, as without pruning.

**Cause** The ledger no longer accepts the stored single-signer proof. `store_closure` (bucketlog-provider/src/ledger/restoration.rs) cannot replace it once the record is pruned.

**Same mistake** None found.

**Repeats** 2 of 2. The control passes.

**Fix** A primary that cannot prove a closure asks the ledger to append its record again, and stores the proof of that. An upgraded provider scans its stored closures once more.
Accepting the old proof was rejected, because one retired key could forge it.

**Cost** One transaction and one record for each such bucket and primary. A bucket allows three at once, and one more a month. The provider must reach an upgraded ledger before the loss.

**Test** `provider_replaces_its_single_signer_proof_of_a_pruned_closure`. It builds the old proof itself. The original reproduction needs release 0.3, and was not run again.
