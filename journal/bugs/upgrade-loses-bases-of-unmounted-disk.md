# The upgrade loses the bases of an unmounted ext4 disk

Status: open. Rank 4. Promises: F7.

**Found by** an independent model-run test of the file commands.

**Symptom.** The upgrade loses the bases of an unmounted ext4 disk.

**Cause.** Its key from version 2 has no volume ID.

**Fix.** None yet. The lookup should use `DirectoryId::matches`.
