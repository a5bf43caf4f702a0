# An edit was never saved after a rename and a share

An independent model-run test found this. It stayed queued without an error.

**Cause.** The vault left it to the folder, which selected edits by their old path.

**Fix.** The vault's flush assigns it to the folder. See [edit-identity.md](../edit-identity.md).

**Cost.** Queued edits have format 5, which release 0.4 does not save. [The design](../edit-identity.md#costs) lists the other costs.

**Test.** `documents::identity::edit_follows_a_rename_into_a_directory_that_is_then_shared`.
