# Typing during a move into or out of a shared folder made the move fail

Status: fixed. Rank 3. An independent model-run test saw it in 15 of 25 runs.

**Symptom.** `rename_tree` failed with "another device has changed" the file, although the edit was the same session's. The note then had both paths, and the members had the edit.

**Cause.** The session's flush saved the edit at the source between the copy and the removal.

**Fix.** The move waits for the handle's running flushes, and then holds back the edits of its tree, which follow it afterwards. Another tab or process can still cause the failure.

**Cost.** Those edits stay unsaved while the tree is copied.

**Test.** `documents::identity::edit_during_a_move_by_its_own_process_waits_and_follows`, which failed without the fix.
