# Rm with shared folder fails in full vault

An independent model-run test found it. In a full vault, `rm` deleted a folder's bucket and failed.

**Cause.** The record that detaches the folder could not use the reserve.

**Fix.** One record detaches, removes and discards, and may use the reserve. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::tree_with_a_shared_folder_is_deleted_in_a_full_vault`
