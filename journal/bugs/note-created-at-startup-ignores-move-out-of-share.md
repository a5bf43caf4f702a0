# A note created at startup ignored a move out of its shared folder

An independent model-run test found it. A note was created in a shared folder that the process had not opened, saved, and moved
to a private path. Its next edit was saved in the shared folder.

The editor's location had `UNKNOWN_VERSION`, and no flush stored a better one. Each resolution therefore started at the end of
the log, after the move. The first flush now stores the version. If the note's directory is moved before its first edit, that
edit takes the version of the first move that was stored after the document's creation, by the device's clock. An editor that
opens such a queued edit starts at the cached version of the folder; no test covers that case.

**Cost.** The first flush of such an editor stores its state once, and its first edit reads the stored moves. That was not measured.

Test: `documents::identity::document_created_before_its_shared_folder_is_open_follows_a_move_out_of_it` in bucketlog-vault.
