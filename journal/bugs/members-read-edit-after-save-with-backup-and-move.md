# Members read an edit after a save with a backup file and a move out of their folder

Status: fixed. Rank 1. Found by an independent model-run test.

**Symptom.** A member's editor saves an open note by renaming it to `note~` and writing a new `note`. The owner moves `note` out of the folder. The owner's next edit was saved as `note~`.

**Cause.** The document followed the rename, and nothing examined the file that took its path.

**Fix.** After a rename in a shared folder, the edit fails if the user may have removed or substituted a later file at the path where the editor last had its own. That holds whether or not the backup remains.

**Limit.** Without the move, the edit still goes to `note~`, because the log shows only a rename. Nothing is lost, and the readers are the same.

**Cost.** An edit also fails if its note was renamed since the editor's last save, and the user has created and removed an unrelated file with the old name.

**Tests.** `documents::identity::edit_fails_after_a_members_save_with_a_backup_and_a_move_out_of_the_shared_folder` failed without the fix. `edit_fails_after_sync_has_substituted_a_members_successor_of_its_file` covers a move that `sync` finds.
