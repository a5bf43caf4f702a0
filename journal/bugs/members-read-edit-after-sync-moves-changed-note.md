# Members read an edit of a note that had left their folder

Status: fixed. Rank 1. It was found by reading, during the design of [the check for moves](../moves-between-buckets.md).

**Symptom.** A note is open on one device. On another, its local file is moved out of the shared folder, renamed and changed before the next `sync`. The editor's next save restored the note in the folder.
So did an edit that was sent during any other device's move.

**Cause.** No log links the two steps of such a move, and the file had kept neither its contents nor its name, so the move looked like a removal. An edit wins over a removal.

**Fix.** An edit restores a file in a shared folder only if the log proves that another user has appended each removal since. Otherwise it fails and stays queued. Its record has no effect if another entry precedes it.

**Wrong guess.** Two versions searched the user's other buckets for the move's copy. A file that leaves the synchronized directory has none.

**Cost.** [The design](../moves-between-buckets.md#costs) lists them. Above all, the edit of a shared note that the user has removed on any device must be copied and discarded.

**Tests.** In `documents::identity`: `edit_fails_after_sync_has_found_its_file_both_moved_and_changed`, `edit_that_is_in_flight_during_a_move_out_of_a_shared_folder_fails`,
`edit_restores_a_shared_file_only_if_another_user_has_removed_it` and `edit_fails_if_its_file_leaves_the_shared_folder_after_a_member_has_removed_and_restored_it`. The model
`no_edit_reaches_a_shared_folder_that_its_file_has_left` has both cases. All five failed without the fix.
