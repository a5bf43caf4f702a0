# After the loss of a history page, an outdated device uploads files that `rm` deleted

Status: open. Rank 2. Promises: F4, F19.

**Found by** an independent model-run test of the fixes.

**Symptom.** One device runs `rm` on a file that another has synchronized. `import --allow-missing` then omits the history
page of that compaction. The other device's first `sync` since the `rm` exits 0 and uploads its copy, which `get` returns.

**Cause.** By reading, only the history page holds the removal. Without it, `sync` cannot distinguish the path from one
whose version was lost, and uploads it as after a rollback. See
[lost-page-removes-local-file](lost-page-removes-local-file.md) for the opposite error.

**Fix.** Partial. While a compaction lacks only history pages, its current files are complete, so an unknown version below it was replaced or
removed. An unchanged file keeps such a base, and `sync` moves it to `.bucketlog-kept`.

It stays open for a device whose first `sync` follows `gc --allow-missing`. That compaction is complete, and no stored field says that history
was lost, so it equals one after a rollback, where F10 requires the upload. Both workarounds were run: `sync` before that `gc`, as the warning now
says, or deleting the device's copy.

**Failed attempts.** Rejected by reading: storing the loss as the root's range of incomplete versions. A later `rm` extends that range, and files
that are newer than the archive would then count as removed.

**Cost.** By reading, a device that has also missed an earlier rollback can move a file that only it has to `.bucketlog-kept`, instead of uploading it.

**Test.** `losses::outdated_device_does_not_upload_a_deleted_file_whose_history_is_lost`, and
[an expected failure](../../tests/known-bugs/2-files/lost-history-page-undoes-rm.py).
