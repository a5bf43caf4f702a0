# Interrupted mv of shared folder nests

An independent model-run test found it. A repeated `mv` of a tree with a folder nested the folder.

**Cause.** The rename took several records.

**Fix.** It is one record. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::tree_with_shared_folders_is_renamed_in_one_record`
