# A private edit was saved in a shared folder

An independent model-run test found this. A member read the edit of an open note after a new shared folder had taken its
path, or after the note had been moved out of the folder.

**Cause.** The flush selected the bucket by the path at opening.

**Fix.** The edit follows its editor's location, and this device's moves. See [edit-identity.md](../edit-identity.md).

**Cost.** Queued edits have format 5, which release 0.4 does not save. [The design](../edit-identity.md#costs) lists the other costs.

**Test.** `documents::identity::private_edit_stays_private_after_a_shared_folder_has_taken_its_path`,
`edit_follows_a_move_by_its_device_out_of_a_shared_folder_and_back` and `documents::model`.
