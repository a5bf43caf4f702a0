# Two processes could write to one extra disk

Status: fixed. Rank 3. Promises: O7.

**Found by** a review of the store, confirmed by the test below.

**Symptom.** A store opened on a copy of a running provider's data directory, with the same extra directories. Its recovery
truncates the last segment, which the other process may be writing.

**Cause.** Only the data directory had a lock.

**Fix.** The `disk-id` of each extra directory is locked too.

**Failed attempts.** None.

**Cost.** None.

**Test.** `copy_of_the_data_directory_cannot_share_an_extra_disk_with_a_running_store`.
