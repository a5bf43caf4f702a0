# A completely full disk stops writes despite free space on another

Status: fixed. Rank 3. Promises: W6.

**Found by** an independent model-run test of the store.

**Symptom.** The current segment's disk fills between two batches, as through another program. The provider saves nothing,
although its second disk has space.

**Cause.** `SyncWorker::commit_batch` retries on the same file indefinitely, and `check_space` selects another disk only after a
successful batch.

**Fix.** A batch that gets `ENOSPC` or `EDQUOT` starts a new segment on the next disk that has space for it. Its checksums
depend on its position, so that segment has no identity record, and a start takes an identity only from a record of that
kind.

**Failed attempts.** None.

**Cost.** The partial write stays in the old file until that is compacted.

**Test.** `batch_that_does_not_fit_its_disk_continues_on_another`.
