# Members read an edit after `sync` had moved an unchanged note out

An independent model-run test found it. The editor had saved the same contents again before the move. The same happened if the user left and accepted the folder after the move, and for a note that was created before its folder was open if `gc` followed the move.

**Cause.** `sync` keeps the local time when the contents are equal, so the copy had an earlier version's time. The search also ignored the versions before the folder's latest attachment. `gc` drops the times from which such a note's start is estimated.

**Fix.** The time of each version with the removed contents counts, and the search starts at the first attachment. A new note checks a missing ancestor's removal whose time is gone.

**Cost.** [The design](../moves-between-buckets.md#costs) lists the costs.

**Tests.** In `documents::identity`: `edit_fails_after_sync_has_moved_a_file_that_was_saved_again_unchanged`, `document_created_before_its_shared_folder_is_open_fails_after_a_collected_move` and `edit_fails_after_a_move_out_of_a_folder_that_was_then_left_and_accepted_again`.
