# After a start, new segments still went to the data directory

Status: fixed. Rank 4. Promises: none.

**Found by** an independent model-run test of the fix for [snapshot-after-crash-erases-extra-disk](snapshot-after-crash-erases-extra-disk.md), which caused it.

**Symptom.** Below `min_free_bytes`, compaction moved each new segment again, with up to 1,125 syncs.

**Cause.** The choice of the disk used a check of the free space from before the extra directories were enabled.

**Fix.** After such a check, a new segment repeats it.

**Failed attempts.** None.

**Cost.** None.

**Test.** `first_segment_moves_to_the_emptiest_disk_once_that_is_enabled`.
