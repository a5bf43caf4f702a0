# Members read an edit of a note that has left their folder

Status: open. Rank 1. It was found by reading, during the design of [the check for moves](../moves-between-buckets.md#limits).

**Symptom.** A note is open on one device. On another, its local file is moved out of the shared folder, renamed and changed before the next `sync`. The editor's next save restores the note in the folder.
An edit that is sent during any other device's move can reach the folder too.

**Cause.** No log links the two steps of such a move, and the file has kept neither its contents nor its name, so the move looks like a removal. An edit wins over a removal.

**Partial fix.** A new file with the same name counts as a possible copy. `documents::identity::edit_fails_after_sync_has_found_its_file_both_moved_and_changed` tests that.

**Not built.** Refusing every edit after a removal by one of the user's devices would close the first case. It would end that rule for plain removals too.

**Test** `tests/known-bugs/1-bindings/members-read-edit-after-sync-moves-changed-note.py`, an expected failure. It shows the first case.
