# Members read an edit after its note had moved to a folder that then ended

Status: fixed. Rank 1. An independent model-run test found it.

**Symptom.** Another device moves an open note to a second shared folder, and leaves that. The next edit restored the note in the first folder.

**Cause.** The search for the move's copy covered only the current folders.

**Fix.** [The removal's author decides](members-read-edit-after-sync-moves-changed-note.md), which needs no copy.

**Cost.** None besides that fix's.

**Test.** `documents::identity::edit_fails_after_a_move_to_a_folder_that_has_ended`. It was written after the fix, and the finder's script showed the bug.
