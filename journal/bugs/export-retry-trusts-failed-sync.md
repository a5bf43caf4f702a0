# An export that was repeated after a failed sync replaced a good archive with a corrupt one

Status: fixed. Rank 1. Promises: X1, X2, X5, B11.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A thin-provisioned volume filled during the sync. The retry exited 0, and after a remount the archive had unwritten
blocks.

**Cause.** Linux marks pages clean after a failed writeback. The retry verified them from the page cache, and its sync did not
write them.

**Fix.** A resumed export writes every byte that it keeps again.

**Failed attempts.** None. Deleting `FILE.partial` after a failed sync was rejected: a killed export never sees the error.

**Cost.** Resuming writes the kept prefix once more, locally.

**Test.** `resumed_export_writes_the_kept_entries_again` counts the bytes that resuming writes.
