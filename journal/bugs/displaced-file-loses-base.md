# On NFS, a file that was displaced between two renames was mistaken for another

Status: fixed. Rank 2. Promises: F4, F6, F14.

**Found by** the file simulation, in 3 of 15,000 seeds.

**Symptom.** A file that the user created while the name was free counted as an edit of the displaced one, which removed
that version's conflict copy. After a kill there, a `put` or a nested `sync` dropped the base of the missing file, and
the next `sync` uploaded it as new.

**Cause.** Without `RENAME_EXCHANGE`, a replacement takes two renames. Only a pass that scanned the staging directory
returned the displaced file, and the base stayed if the name was taken.

**Fix.** The recovery of the download's intent returns the file before any scan. If the name is taken, the path loses
its base.

**Failed attempts.** None.

**Cost.** None.

**Test.** `displacement::file_that_is_created_between_two_renames_is_no_edit_of_the_displaced_one` and
`displacement::displaced_file_keeps_its_base_during_a_put_or_a_nested_sync`.
