# A new note was refused in a shared directory that `rm` had deleted earlier

Status: fixed. Rank 4. An independent model-run test found it, as a regression of [the check of a removal's author](members-read-edit-after-sync-moves-changed-note.md).

**Symptom.** `rm` deletes a directory of a shared folder. A session that has not opened the folder yet then creates a note there, and its edit failed as a possible move.

**Cause.** Such an editor has only the time of its creation, and `rm` drops the time of the removal. The removal therefore counted as later.

**Fix.** It counts as earlier if its entry's write ID, or any later version of the folder, is dated before the editor's creation.

**Cost.** One more request. This relies on the writers' clocks, as the rest of such an editor's location does.

**Test.** `documents::identity::document_created_before_its_shared_folder_is_open_restores_a_directory_that_was_deleted_earlier`. It was written after the fix, and the finder's script showed the bug.
