# On NFS, an interrupted download was uploaded as an edit

Status: fixed. Rank 2. Promises: F4, F7, F14.

**Found by** the file simulation, in 9 of 4,000 seeds.

**Symptom.** After a kill or a full disk, a device without edits uploaded a file that it had downloaded. That restored a
deleted file or displaced a later edit.

**Cause.** Without `RENAME_NOREPLACE`, a download is linked and its staged name is then unlinked. Recovery took a staged
name that still existed for a download that had not happened.

**Fix.** A staged file that has the destination's inode counts as installed.

**Failed attempts.** None.

**Cost.** None.

**Test.** `displacement::file_that_is_linked_before_a_kill_has_its_base`.
