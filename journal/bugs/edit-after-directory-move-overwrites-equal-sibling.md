# After a directory had left a shared folder, an edit overwrote an equal file in it

An independent model-run test found it. The edit of `days/monday/index` replaced `days/tuesday/index`. It has [the same cause and fix](edit-of-removed-shared-note-goes-to-unrelated-file.md).

**Cost.** [The design](../moves-between-buckets.md#costs) lists the costs.

**Test.** `documents::identity::edit_after_a_directory_move_out_of_a_shared_folder_changes_no_equal_sibling`
