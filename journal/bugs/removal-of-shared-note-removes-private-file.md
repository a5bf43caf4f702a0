# Removing a shared note that was already removed removed a private file

An independent model-run test found it. The private file had equal contents, such as a backup. It has [the same cause and fix](edit-of-removed-shared-note-goes-to-unrelated-file.md). A removal no longer searches for a copy.

**Cost.** [The design](../moves-between-buckets.md#costs) lists the costs.

**Test.** `documents::identity::removal_of_a_removed_shared_file_removes_no_equal_file`
