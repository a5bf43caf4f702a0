# After a key change, a saved edit was saved again

An independent model-run test found this. It reverted a later edit.

**Cause.** The edit table was asked only under the current key.

**Fix.** Each key is stored before it signs a commit. See [edit-identity.md](../edit-identity.md).

**Cost.** Queued edits have format 5, which release 0.4 does not save. [The design](../edit-identity.md#costs) lists the other costs.

**Test.** `documents::identity::saved_edit_is_not_saved_again_after_share_or_a_key_change`.

**The finder's script no longer applies.** It pauses the providers before the edit, and expects the record to wait in their sockets. A save in a shared folder now reads a fresh checkpoint first, so the record is never sent, and the script ends with a harness error.
That hides no bug: the edit stays queued, and the next session saves it. A variant that saves the edit and then restores the earlier state directory reaches the script's state, and passed in 3 of 3 runs.
