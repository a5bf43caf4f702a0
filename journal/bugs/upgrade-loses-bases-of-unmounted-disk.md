# The upgrade loses the bases of an unmounted ext4 disk

Status: fixed. Rank 4. Promises: F7.

**Found by** an independent model-run test of the file commands.

**Symptom.** The upgrade loses the bases of an unmounted ext4 disk.

**Cause.** Its key from version 2 has no volume ID.

**Fix.** The lookup also matches a key without a volume ID.

**Test.** `disk_that_version_2_recorded_without_a_volume_gets_its_states_back`. The case that showed it was also run again.
