# After a kill during a removal in a read-only directory, every `sync` exited 1

Status: fixed. Rank 3. Promises: F14, F16.

**Found by** an independent model-run test of the clients.

**Symptom.** A user other than root got "Permission denied" for `.bucketlog-removed-*` in each later pass.

**Cause.** The next pass restored the directory's mode before it finished the removal.

**Fix.** A pass that finds such remains makes the read-only directories writable until it has finished them.

**Failed attempts.** None.

**Cost.** None.

**Test.** `displacement::removal_in_a_read_only_directory_is_finished_after_a_kill`.
