# The upgrade loses the bases of an unmounted ext4 disk

Status: fixed. Rank 4. Promises: F7.

**Found by** an independent model-run test of the file commands.

**Symptom.** The upgrade loses the bases of an unmounted ext4 disk.

**Cause.** Its key from version 2 has no volume ID.

**Fix.** The lookup also matches a key without a volume ID.

**Test.** None in the project. Only the case that showed it was run again.
