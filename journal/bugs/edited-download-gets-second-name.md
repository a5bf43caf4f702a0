# On NFS, a file that was edited after a killed download got a second name

Status: fixed. Rank 2. Promises: F4, F14.

**Found by** the file simulation, in seeds 70895 and 89208.

**Symptom.** `sync` was killed between a link and the removal of the staged name. The user edited the file in place and
renamed it. The next `sync` linked it at its old path too, so later edits changed both.

**Cause.** `finish_replacements` took the changed staged file for a displaced edit.

**Fix.** A file that was already linked is not returned. If it has no other name any more, it moves to
`.bucketlog-kept`.

**Failed attempts.** None.

**Cost.** None.

**Test.** `displacement::file_that_is_linked_before_a_kill_gets_no_second_name_after_an_edit`.
