# A completely full disk stops writes despite free space on another

Status: open. Rank 3. Promises: W6.

**Found by** an independent model-run test of the store.

**Symptom.** The current segment's disk fills between two batches, as through another program. The provider saves nothing,
although its second disk has space.

**Cause.** `SyncWorker::commit_batch` retries on the same file indefinitely, and `check_space` selects another disk only after a
successful batch.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-store/one-full-disk-stops-writes.py).
