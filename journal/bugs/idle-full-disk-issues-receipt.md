# An idle provider accepts a write below `min_free_bytes`

Status: open. Rank 4. Promises: W7.

**Found by** an independent model-run test of the store.

**Symptom.** Another program fills the disk while the provider is idle. The next `append` still gets a receipt, and only later
ones are refused.

**Cause.** `SyncWorker::wait_for_batch` has no timeout while `has_free_space` is true, so `check_space` runs only after the next
batch.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-store/idle-full-disk-issues-receipt.py).
