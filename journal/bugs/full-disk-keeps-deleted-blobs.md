# A full disk kept deleted blobs below a fifth of its journal

Status: fixed. Rank 3. Promises: W9, D7.

**Found by** a review of the store, confirmed by the test below.

**Symptom.** Deleting less than a fifth of a full provider's data freed no space, so it kept refusing writes.

**Cause.** The thresholds of compaction did not depend on the free space.

**Fix.** While every disk is below `min_free_bytes`, a segment is compacted if a twentieth of it is garbage and the rest
fits into the free space.

**Failed attempts.** None.

**Cost.** Compaction then writes up to 19 bytes for each byte that it frees, in place of 4.

**Test.** `full_disk_frees_deleted_blobs_below_a_fifth_of_the_journal`.
