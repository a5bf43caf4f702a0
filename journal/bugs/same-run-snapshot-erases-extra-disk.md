# A refused start on a snapshot from the last run damaged the extra disk

Status: fixed. Rank 1. Promises: O7, W2.

**Found by** an independent model-run test of the fix for [refused-old-directory-erases-extra-disk](refused-old-directory-erases-extra-disk.md).

**Symptom.** Three providers were stopped, started once on snapshots from their last run, and exited. With their volumes back, saved entries were lost.

**Cause.** The start counts changed only at a start. The snapshot had the latest count, so its store opened and wrote to the extra directory.

**Fix.** A clean shutdown is counted too. [snapshot-after-crash-erases-extra-disk](snapshot-after-crash-erases-extra-disk.md) is the part that remains.

**Cost.** One synced file per directory at each shutdown.

**Test.** `old_directories_wait_for_the_ledger_and_are_refused_unchanged`.

The start counts have since been [replaced](../disk-confirmation.md).
