# Tests of another device's move out of a shared folder

Four tests in `documents::identity` required that an edit follows an inferred move, which [caused a leak and losses](../moves-between-buckets.md). They keep their cases, and now require that the edit
fails, stays queued with its text, and changes no file.

- `edit_fails_after_a_move_by_another_device_out_of_a_shared_folder`, with one more case
- `edit_fails_after_a_move_out_of_a_shared_folder_that_another_device_has_synchronized`
- `edit_that_is_in_flight_during_a_move_out_of_a_shared_folder_makes_the_later_edits_fail`
- `document_created_before_its_shared_folder_is_open_follows_a_rename_in_it`, in one of its four cases

The check by the removal's author, and the refusal of ambiguous version numbers, changed four more.

| Test | Change |
|---|---|
| `edit_restores_a_shared_file_that_was_removed_and_not_moved` | It is now `edit_restores_a_shared_file_only_if_another_user_has_removed_it`. After the user's own removal it requires a refusal, and no longer a restored file. It adds a member's editor and a collection. |
| `edit_that_is_in_flight_during_a_move_out_of_a_shared_folder_makes_the_later_edits_fail` | Its successor `..._fails` also requires that the edit in flight has no effect. `edit_in_a_shared_folder_is_saved_although_a_member_precedes_each_record` keeps the earlier assertion for the fifth attempt. |
| `edit_fails_after_sync_has_found_its_file_both_moved_and_changed` | It has five more cases. |
| `shares::folder_is_renumbered_only_at_a_path_with_earlier_versions` | A private file's old number must be refused exactly if the folder has had its file at that number. The number in that message must then restore the same text. |

`accepted-history-loss-undoes-rm.py` moved to `fixed/`. It required exit code 0 of `sync`, and now requires 1, the message, and the file on the disk only. Its control still requires 0.

`edit_fails_after_sync_has_found_its_file_renamed_changed_and_substituted` was an expected failure. It keeps its case, has eight more, and now also requires that the edit stays queued and changes no file.
