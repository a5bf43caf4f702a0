# An edit replaced another note that later had its name

An independent model-run test found this. That note's text became a conflict copy.

**Cause.** The flush followed the renames of the path's last version.

**Fix.** It follows those of the opened version. See [edit-identity.md](../edit-identity.md).

**Cost.** Queued edits have format 5, which release 0.4 does not save. [The design](../edit-identity.md#costs) lists the other costs.

**Test.** `documents::identity::edit_after_a_rename_replaces_no_other_file_of_that_name`.
