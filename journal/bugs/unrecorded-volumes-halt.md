# A bucket halts if all its primaries ran without volumes that they had not recorded

Status: open. Rank 1. Promises: O8.

**Found by** a review of the fix for [staggered-starts-without-volumes-halt](staggered-starts-without-volumes-halt.md) and
[epoch-begun-without-volumes-halts](epoch-begun-without-volumes-halts.md), of which it is the remainder.

**Symptom.** Theirs, if none of the three primaries has a `provider.volume` when it starts without its volume:

- It has not yet run this release with the volume.
- Its configuration's directory is read-only, and the operator has not created the file.
- The volume is a directory on the configuration's own file system, which is renamed or bind-mounted.

**Cause.** The provider takes the empty directory for a replaced disk, and votes from it.

**Fix.** None is known. The provider's files are then exactly those of one whose disk was emptied, which must rebuild itself (O2). Once three
such disks may have saved a write, continuing from the volumes could fork the bucket. The [runbook](../../docs/runbook.md#a-bucket-is-stuck) avoids
the halt by returning one volume at a time, and ends one from the temporary directories.

**Test.** [An expected failure](../../tests/known-bugs/1-store/unrecorded-volumes-halt.py), with renamed directories. Its control follows the runbook.
