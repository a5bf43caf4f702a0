# The edit of a file that a rollback had dropped entered another directory's shared folder

Status: fixed. Rank 1. An independent model-run test found it.

**Symptom.** A private `project/note` is open. `import --roll-back` brings back an earlier `project`, which the user then shares. The next edit reached the members.

**Cause.** An editor's location is a path and a sequence number. In the new log, that number named another file.

**Fix.** The editor's state has its bucket and an `Anchor`: the contents, mode and time of the file or its nearest ancestor at that number. In another bucket with another anchor, the file counts as removed until the editor's next save, so it follows no rename or share.

**Regression.** In a shared folder, that hid a move out of it after the rollback, and the members read the edit. Each removal that is not dated before the editor's opening is now checked.
`edit_fails_after_a_rollback_and_a_move_out_of_its_shared_folder` failed without that.

**Cost.** That also applies if the rollback has dropped only a later version of the same file. Format 5 of the queue has one more field, and an editor stores its state once more after it has changed buckets.

**Tests.** `documents::identity::edit_of_a_file_that_a_rollback_has_dropped_follows_no_other_file` failed without the fix. `edit_follows_its_file_into_a_later_share_after_an_import` is its control.
