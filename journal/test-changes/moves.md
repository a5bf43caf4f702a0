# Tests of another device's move out of a shared folder

Four tests in `documents::identity` required that an edit follows an inferred move, which [caused a leak and losses](../moves-between-buckets.md). They keep their cases, and now require that the edit
fails, stays queued with its text, and changes no file.

- `edit_fails_after_a_move_by_another_device_out_of_a_shared_folder`, with one more case
- `edit_fails_after_a_move_out_of_a_shared_folder_that_another_device_has_synchronized`
- `edit_that_is_in_flight_during_a_move_out_of_a_shared_folder_makes_the_later_edits_fail`
- `document_created_before_its_shared_folder_is_open_follows_a_rename_in_it`, in one of its four cases
