# After a rollback or a switch, a touched file takes the name from a later edit

Status: fixed. Rank 2. Promises: F4, F7.

**Found by** an independent model-run test of the late fixes.

**Symptom.** The current bucket lacks a device's version and has a later edit. If the device runs `touch` after that edit is stored, its `sync`
makes the edit a conflict copy.

**Cause.** `remove_unknown_bases` compared the edit's times with the file's current ones.

**Fix.** It uses the base's times if those are earlier.

**Failed attempts.** None.

**Cost.** None. By reading, a base of d96856e has no change time, so the file's still counts there.

**Test.** `switches::file_that_is_touched_after_a_later_edit_does_not_displace_it`.
