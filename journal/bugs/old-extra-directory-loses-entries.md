# A refused start on an old copy of an extra directory lost saved entries

Status: fixed. Rank 1. Promises: O7, O8, W2.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three providers started once on old copies below the mount points of their extra disks, and exited. With the volumes back, saved entries were lost.

**Cause.** Only the data directory's start count had to be the highest. The store replayed a shortened journal, and started a segment that hid the volume's records.

**Fix.** An extra directory that has missed a start needs consent before the store opens. A start adds 2 to the counts in two steps, and each step
needs the previous one in every directory. So a crash or a full disk leaves a directory at most 1 behind, and an old copy is at least 2 behind.
[snapshot-has-latest-start-count](snapshot-has-latest-start-count.md) is the part that remains.

**Failed attempts.** None.

**Cost.** One more synced file per directory at each start and shutdown. While an extra disk is too full for its count, no further start is counted.

**Test.** `old_extra_directory_is_refused_unchanged_and_its_volume_stays_usable`.

The start counts have since been [replaced](../disk-confirmation.md).
