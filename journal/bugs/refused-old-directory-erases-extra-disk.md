# A refused start on an old directory destroyed the journal on the extra disk

Status: fixed. Rank 1. Promises: O7, O8, W2.

**Found by** an independent model-run test of the fix for [unrecorded-volumes-halt](unrecorded-volumes-halt.md), which caused it.

**Symptom.** A provider started once on an old copy below its mount point, and exited. With its volume back, it had lost later entries.

**Cause.** The old copy was refused only after the store had opened and written to the shared extra directory.

**Fix.** Each start is counted in the data directory, in each extra directory and beside the configuration. A data directory with a lower count
needs consent before the store opens. [uncounted-old-directory](uncounted-old-directory.md) is the part that remains.

**Failed attempts.** None. Restoring the check of the mount point was rejected, because it misses bind mounts.

**Cost.** One synced file per directory at each start.

**Test.** `old_directories_wait_for_the_ledger_and_are_refused_unchanged`.

The start counts have since been [replaced](../disk-confirmation.md).
