# An idle provider accepts a write below `min_free_bytes`

Status: fixed. Rank 4. Promises: W7.

**Found by** an independent model-run test of the store.

**Symptom.** Another program fills the disk while the provider is idle. The next `append` still gets a receipt, and only later
ones are refused.

**Cause.** `SyncWorker::wait_for_batch` has no timeout while `has_free_space` is true, so `check_space` runs only after the next
batch.

**Fix.** The sync thread checks the free space every 500 ms while it is idle too.

**Failed attempts.** None.

**Cost.** Two wakeups a second on an idle provider.

**Test.** `idle_store_notices_that_its_disk_has_filled`.
