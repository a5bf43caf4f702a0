# An old data directory is opened if no start count reveals it

Status: fixed. Rank 1. Promises: B3, W2, O7, O8.

**Found by** a review of the fix for [refused-old-directory-erases-extra-disk](refused-old-directory-erases-extra-disk.md) and
[old-directories-fork-without-ledger](old-directories-fork-without-ledger.md), of which it is the remainder.

**Symptom.** Theirs, if the provider had not yet run this release with its volume.

**Cause.** No file that the provider could see recorded the later start, and equally old peers confirmed each other.

**Fix.** A data directory without a valid count serves only salvages until the ledger confirms it, and is counted only then. The fix for
[snapshot-after-crash-erases-extra-disk](snapshot-after-crash-erases-extra-disk.md) spares the extra disks.
[snapshot-has-latest-start-count](snapshot-has-latest-start-count.md) is the part that remains.

**Failed attempts.** The mount point and the start counts both need an earlier start of this release.

**Cost.** The first start after an upgrade needs a direct connection to the ledger, or `accept-disk`.

**Test.** `snapshots_of_all_primaries_wait_for_the_ledger_and_are_refused_unchanged`.

The start counts have since been [replaced](../disk-confirmation.md).
