# After share, a saved edit was saved again

An independent model-run test found this. It reverted a later edit.

**Cause.** Only the folder's edit table was asked.

**Fix.** The edit leaves a bucket with the index of its last commit there. See [edit-identity.md](../edit-identity.md).

**Cost.** Queued edits have format 5, which release 0.4 does not save. [The design](../edit-identity.md#costs) lists the other costs.

**Test.** `documents::identity::saved_edit_is_not_saved_again_after_share_or_a_key_change`.
