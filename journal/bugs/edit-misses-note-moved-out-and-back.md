# An edit missed a note that another device had moved out of its folder and back

An independent model-run test found it. The note kept its old text, and the edit created a private file.

**Cause.** The editor followed the inferred first move, and nothing followed the second.

**Fix.** The editor stays at its path. Its edit is saved there if the removing device has written the file back unchanged.

**Cost.** [The design](../moves-between-buckets.md#costs) lists the costs.

**Tests.** `documents::identity::edit_is_saved_after_a_move_out_of_a_shared_folder_and_back`. `edit_fails_if_a_member_has_recreated_a_file_that_has_left_the_shared_folder` is its control.
