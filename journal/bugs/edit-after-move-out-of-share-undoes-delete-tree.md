# An edit after a move out of a shared folder undid a deletion

An independent model-run test found it. An open note left a shared folder and was edited. It returned after `delete_tree` or
`remove_tree`, and `rename_tree` left both names.

The edit was still assigned to the folder, so the vault's `flush_tree` missed it. The namespace now flushes the queue first if
a removed tree has such an edit. That costs one listing of the stored moves for each removal or rename, and a read of the queue
if there is a move. If the folder has an outage, the removal fails. An edit that fails for another reason stays queued.

**Cost.** A removal or rename lists the stored moves, and fails if the edit's folder has an outage. That was not measured.

Test: `documents::identity::removal_and_rename_cover_the_edit_of_a_document_that_has_left_a_shared_folder` in bucketlog-vault.
