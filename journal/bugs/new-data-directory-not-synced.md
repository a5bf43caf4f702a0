# A power loss can remove a new data directory with everything in it

Status: fixed. Rank 2. Promises: W2.

**Found by** the first run of `io_error_at_each_step_loses_no_durable_write`, at step 1 of seed 2.

**Symptom.** The first start is interrupted between creating `data_directory` and syncing its parent, or the operator creates the directory just before it. A power loss then
removes the directory after writes in it were reported durable. POSIX allows that. It was not tried on a real file system, and ext4 commits its journal in order.

**Cause.** A start synced the parent only if it had created the directory itself.

**Fix.** An activation syncs the ancestors of each disk that has no journal directory yet.

**Test.** The test above.
