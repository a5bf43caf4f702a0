# A new note misses a rename of its directory inside a shared folder, and members read it after the directory has moved out

Status: open. Rank 2. Found by an independent model-run test.


**Symptom.** After a restart, `create_document("trip/drafts/note")` precedes any listing of the shared folder. The same session renames `trip/drafts` to `trip/old`, and moves that to `private`. The first edit is saved as `trip/drafts/note`, where members read it. The control saves `private/note`. With only the first rename, the note recreates the old directory.

**Cause, by reading.** 9fd24078 is incomplete. `Queue::find_move_version` (bucketlog-files/src/queue/editors.rs) replaces `UNKNOWN_VERSION` only from a stored move whose source has the original path. A rename within one bucket stores no move.

**Repeats** 3 of 3, and the control passes 2 of 2. The wheel from before 9fd24078 has it too. 0.4 was not tested.

**Workaround.** Call `list_documents` before `create_document`, or set the note's contents before moving its directory.

**Test** `tests/known-bugs/2-bindings/note-created-at-startup-ignores-rename-in-share.py`, an expected failure.
