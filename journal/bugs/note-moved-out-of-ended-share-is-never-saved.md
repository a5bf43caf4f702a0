# A note that had left a shared folder was not saved after access to that folder ended

An independent model-run test found it. A member moved an open note into its own vault and later lost access to the folder. Each edit of that private note failed with `Refused`.

**Cause.** The edit stayed assigned to the folder, and only that folder's flush applied the stored move.

**Fix.** When a folder's flush fails, `release_moved_edits` applies the stored moves with the folder's cached catalog. If the access has ended and the cache cannot decide, the stored move alone counts.

**Cost.** A failed flush of a folder also applies the stored moves. That was not measured.

**Test.** `documents::identity::edit_of_a_document_that_has_left_a_shared_folder_is_saved_after_the_access_has_ended`
