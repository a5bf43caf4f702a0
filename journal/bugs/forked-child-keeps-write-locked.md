# A forked child kept an unconfirmed write locked

Status: fixed. Rank 4. Promises: W4.

**Found by** a failure of `unconfirmed_write_has_one_holder_and_is_returned_only_if_intact` in a full test run: the write was still locked just after its holder was dropped.

**Cause.** By reading, another test was starting a process. Between `fork` and `exec` the child shares each descriptor and its lock, so closing the file released nothing. A locked write counts as
another process's append, so an application that starts processes could have encrypted a retry again.

**Fix.** `LockedWrite` unlocks its files when it is dropped. The locks of the state store and of `bucket.json` are awaited, so an inherited one only delays them.

**Test.** `dropped_write_is_unlocked_although_its_descriptor_is_inherited` holds a duplicate of the descriptor, and failed without the fix.
