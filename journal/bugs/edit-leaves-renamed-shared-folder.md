# An edit left its renamed shared folder

An independent model-run test found this. It created a private file at the folder's old path.

**Cause.** The edit named the folder by its path.

**Fix.** It names the folder's ID. See [edit-identity.md](../edit-identity.md).

**Cost.** Queued edits have format 5, which release 0.4 does not save. [The design](../edit-identity.md#costs) lists the other costs.

**Test.** `documents::identity::edit_follows_a_renamed_shared_folder`.
