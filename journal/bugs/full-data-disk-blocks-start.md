# A provider with a full data disk and a free extra disk did not start

Status: fixed. Rank 3. Promise: W9.

**Found by** an independent model-run test of the fix for [snapshot-after-crash-erases-extra-disk](snapshot-after-crash-erases-extra-disk.md), which caused it.

**Symptom.** After a restart, reads failed until space was freed.

**Cause.** The boot record could go only to the data directory, and no confirmation precedes it.

**Fix.** If that disk has under 1 MiB free and the journal ends on an extra disk, the extra directories are used at once.

**Failed attempts.** None.

**Cost.** A [snapshot with the latest start count](snapshot-has-latest-start-count.md) on so full a disk can again write to the extra disks.

**Test.** `full_first_disk_enables_the_extra_disk_only_if_the_journal_ends_there`.
