# `restore-journal` took an empty mount point for a new disk

Status: fixed. Rank 4.

**Found by** the [independent check](../promise-check.md#the-fifth-check) of bulk disks and online repair, on real processes.

**Symptom.** After the loss of `data_directory`, one of two bulk disks is not mounted. `restore-journal` succeeded without a warning, because the other disk had every footer.
The provider copied the absent disk's blobs from its peers, and took the mount point into use. Once the disk was mounted, it refused to start. No saved write was lost.

**Cause.** A start notices a missing disk from the list in `data_directory`. The restoration wrote that list from the directories that had an ID, and skipped the others.

**Fix.** The restoration refuses an extra directory without an ID of this store, before it writes a journal.

**Test.** `journal_is_not_restored_while_a_bulk_disk_is_not_mounted` failed before the fix.
