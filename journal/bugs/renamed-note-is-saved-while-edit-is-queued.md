# A renamed note was listed as saved while its edit was queued

An independent model-run test found this. The edit was listed under the old name.

**Cause.** Listings used the path at opening.

**Fix.** Listing, opening and discarding resolve each edit. See [edit-identity.md](../edit-identity.md).

**Cost.** Queued edits have format 5, which release 0.4 does not save. [The design](../edit-identity.md#costs) lists the other costs.

**Test.** `documents::identity::queued_edit_of_a_renamed_file_is_listed_opened_and_discarded_under_its_new_name`.
