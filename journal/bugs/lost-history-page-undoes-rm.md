# After the loss of a history page, an outdated device uploads files that `rm` deleted

Status: fixed. Rank 2. Promises: F4, F19.

**Found by** an independent model-run test of the fixes.

**Symptom.** One device runs `rm` on a file that another has synchronized. `import --allow-missing` then omits the history
page of that compaction. The other device's first `sync` since the `rm` exits 0 and uploads its copy, which `get` returns.

**Cause.** By reading, only the history page holds the removal. Without it, `sync` cannot distinguish the path from one
whose version was lost, and uploads it as after a rollback. See
[lost-page-removes-local-file](lost-page-removes-local-file.md) for the opposite error.

**Fix.** While a compaction lacks only history pages, its current files are complete, so an unknown version below it was replaced or
removed. An unchanged file keeps such a base, and `sync` moves it to `.bucketlog-kept`.

Release 0.3 derived that bound from the damaged compaction, so `gc --allow-missing` discarded it: the next compaction was complete, and equal to
one after a rollback, where F10 requires the upload. The bound is now `Catalog::lost_history_size`, and every compaction stores it as a row of its
history. If that page is lost too, the later compaction's own size replaces the bound. If a page of current files is lost, the bound is dropped,
because an unknown version may then have been current.

**Failed attempts.** Rejected by reading: storing the loss as the root's range of incomplete versions. A later `rm` extends that range, and files
that are newer than the archive would then count as removed.

**Cost.** By reading, a device that has also missed an earlier rollback can move a file that only it has to `.bucketlog-kept`, instead of uploading it.
A loss that release 0.3 has already accepted [makes `sync` ask](accepted-history-loss-undoes-rm.md).

**Test.** `losses::outdated_device_does_not_upload_a_deleted_file_whose_history_is_lost`, with 0, 1 and 2 collections. It failed without the row.
