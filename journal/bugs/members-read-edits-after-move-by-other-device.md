# Members read the later edits of a note that another device had moved out of their folder

It was a known limit of [the edit queue](../edit-identity.md). A phone moved `trip/note` into the vault while a laptop had it open, and the laptop's next edit recreated `trip/note`.

**Cause.** A move between buckets is a copy and a removal, and only the moving device stored their link. An edit wins over a removal. The laptop could also send its edit up to 2 s after the move without having replayed it.

**Fix.** Before an edit restores a file in a shared folder, its flush searches the user's other buckets for the move's copy. If there may be one, the edit fails and stays queued.
Each flush in a folder starts from a fresh checkpoint. [The design](../moves-between-buckets.md) has the options, the costs and the limits.

**Tests.** In `documents::identity`: `edit_fails_after_a_move_by_another_device_out_of_a_shared_folder`, `edit_fails_after_a_move_out_of_a_shared_folder_that_another_device_has_synchronized` and
`edit_fails_if_another_device_has_moved_its_file_to_another_folder_or_deleted_the_copy`. `edit_restores_a_shared_file_only_if_another_user_has_removed_it` is their control.
