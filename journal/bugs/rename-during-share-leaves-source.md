# Rename during share leaves source

An independent model-run test found it. A rename succeeded beside `share`, and its source stayed in the folder.

**Cause.** A removal that the attachment had blocked counted as a concurrent edit.

**Fix.** The removal is repeated in the folder. If the source contains the new folder, the rename fails and says so. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::rename_beside_share_moves_the_file_or_fails`
