# Members read an edit of a note that was renamed, saved with a backup and moved out

Status: fixed. Rank 1. Found by an independent model-run test.

**Symptom.** A member renames the open `team/note` to `team/plan`, renames that to `team/plan~`, and writes a new `team/plan`. The owner moves that out of the folder. The members read the owner's next edit in `team/plan~`.

**Cause.** `list_successor_removals` examined only the editor's first path.

**Fix.** It examines each path that the file has had.

**Cost.** An edit also fails after the user has removed an unrelated file at one of those paths.

**Test.** `documents::identity::edit_fails_after_a_members_rename_and_save_with_a_backup_and_a_move_out`. It failed without the fix.
