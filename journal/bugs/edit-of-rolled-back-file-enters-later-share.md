# The edit of a file that a rollback had dropped entered another directory's shared folder

Status: fixed. Rank 1. An independent model-run test found it.

**Symptom.** A private `project/note` is open. `import --roll-back` brings back an earlier `project`, which the user then shares. The next edit reached the members.

**Cause.** An editor's location is a path and a sequence number. In the new log, that number named another file.

**Fix.** The editor's state has its bucket and an `Anchor`: the contents, mode and time of the file or its nearest ancestor at that number. In another bucket with another anchor, the file counts as removed until the editor's next save, so it follows no rename or share.

**Cost.** That also applies if the rollback has dropped only a later version of the same file. Format 5 of the queue has one more field, and an editor stores its state once more after it has changed buckets.

**Tests.** `documents::identity::edit_of_a_file_that_a_rollback_has_dropped_follows_no_other_file` failed without the fix. `edit_follows_its_file_into_a_later_share_after_an_import` is its control.
