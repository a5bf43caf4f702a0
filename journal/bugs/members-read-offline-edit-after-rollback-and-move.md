# Members read an edit after a rollback, although its note had left their folder

Status: fixed. Rank 1. Found by an independent model-run test. Two of its three cases were regressions of [edit-of-rolled-back-file-enters-later-share](edit-of-rolled-back-file-enters-later-share.md), and were never released.

**Symptom.** An editor has a version of a shared note that `import --roll-back` drops, and the note then leaves the folder. The next edit restored it there if the editor had opened it offline after the move,
if a member had renamed it first, or if the rollback had also dropped its rename.

**Cause.** After a rollback, the check looked only at the removals of the old path that were dated after the editor's opening. The new log has no record that links the editor's file to any other path.

**Fix.** If the folder has no file at that path after a rollback, the edit fails and stays queued. That needs neither a clock nor the removal's author.

**Cost.** The edit also fails if the note was only newer than the archive, or a member has removed it.

**Test.** `edit_fails_after_a_rollback_if_its_shared_folder_has_no_file_at_its_path`. It failed without the fix.
