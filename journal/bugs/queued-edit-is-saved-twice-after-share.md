# After share, a saved edit was saved again

An independent model-run test found this. It reverted a later edit.

**Cause.** Only the folder's edit table was asked.

**Fix.** The edit leaves a bucket with the index of its last commit there. See [edit-identity.md](../edit-identity.md).

**Test.** `documents::identity::saved_edit_is_not_saved_again_after_share_or_a_key_change`.
