# After gc, an edit recreated the note's old name

An independent model-run test found this. The renamed file got no further edit.

**Cause.** Each save derived the new path again, from versions that gc drops.

**Fix.** The first save stores the new path. See [edit-identity.md](../edit-identity.md).

**Cost.** Queued edits have format 5, which release 0.4 does not save. [The design](../edit-identity.md#costs) lists the other costs.

**Test.** `documents::identity::edit_and_removal_follow_a_rename_after_a_collection`.
