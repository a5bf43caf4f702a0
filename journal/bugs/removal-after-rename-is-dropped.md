# A document's removal did nothing after a rename

An independent model-run test found this. It reported success.

**Cause.** Only writes followed renames.

**Fix.** Both use one resolution. See [edit-identity.md](../edit-identity.md).

**Cost.** Queued edits have format 5, which release 0.4 does not save. [The design](../edit-identity.md#costs) lists the other costs.

**Test.** `documents::identity::edit_and_removal_follow_a_rename_after_a_collection`.
