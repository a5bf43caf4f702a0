# Two full primaries refuse `rm`

Status: open. Rank 3. Promises: F19, D6, W9.

**Found by** an independent model-run test of the providers.

**Symptom.** After uploads fill the disks of two primaries, `rm` and `revoke` exit 4, and the guest keeps its access.

**Cause.** `has_reserve` applies one threshold to all entry kinds, so blobs leave no reserve for delete and policy entries.

**Fix.** Partial. Delete, policy and collapse entries may now use the free space down to a quarter of `min_free_bytes`, which
`disks_that_refuse_blobs_still_save_a_deletion` tests. In the script, `revoke` now succeeds and the guest loses its access. `rm`
still fails, because it writes a blob first. A primary below `min_free_bytes` also does not catch up, so one that has missed a round
learns of no deletion.

**Failed attempts.** Admitting small blobs to that reserve was rejected before it was built. Small writes would exhaust it, and a
small blob could overtake a refused large one of its batch. A primary should instead learn that both peers are full, and refuse blobs
before it issues a receipt. That needs a new peer message.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/known-full-disks-refuse-delete.py).
