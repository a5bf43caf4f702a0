# The index fills the first disk although an added disk is empty

Status: fixed. Rank 3. Promises: W9, W6.

**Found by** an independent model-run test of the store.

**Symptom.** A disk is added after the first has reached `min_free_bytes`. Writes resume, and later stop again when the growing
index fills the first disk.

**Cause.** The index stays on the first disk, where `check_space` requires a quarter of `min_free_bytes`. No segment ever moves to
another disk.

**Fix.** Compaction writes to the disk with the most free space. While the first disk has less than `min_free_bytes` plus
the size of the index, it also rewrites the segments of that disk, which moves them.

**Failed attempts.** None.

**Cost.** A moved segment is read and written once. An index that alone outgrows the first disk still stops writes.

**Test.** `segments_leave_the_disk_of_the_index_when_it_fills`.
