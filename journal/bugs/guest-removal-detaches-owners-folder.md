# Guest removal detaches owners folder

An independent model-run test found it. A guest's `rm --keep-history` detached the owner's folder.

**Cause.** Each folder that was not the user's own counted as an accepted one.

**Fix.** A guest's `rm` and `mv` of a tree with a folder fail before any change. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::guest_neither_removes_nor_moves_a_shared_folder`
