# After share, an edit replaced an unseen revert

An independent model-run test found this. No conflict copy remained.

**Cause.** The folder's edit table lacks the editor's saves in the vault.

**Fix.** The editor's state carries its last saved contents into the folder. See [edit-identity.md](../edit-identity.md).

**Cost.** Queued edits have format 5, which release 0.4 does not save. [The design](../edit-identity.md#costs) lists the other costs.

**Test.** `documents::identity::edit_after_share_keeps_an_unseen_revert`.
