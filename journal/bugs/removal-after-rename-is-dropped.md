# A document's removal did nothing after a rename

An independent model-run test found this. It reported success.

**Cause.** Only writes followed renames.

**Fix.** Both use one resolution. See [edit-identity.md](../edit-identity.md).

**Test.** `documents::identity::edit_and_removal_follow_a_rename_after_a_collection`.
