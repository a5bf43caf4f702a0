# Rewrites and compactions overran the deletion reserve

Status: fixed for the new segments of a provider without bulk disks, and otherwise open. Rank 3. Promise: O26.

**Found by** an independent model-run test, which saw 92 KB free with a `min_free_bytes` of 16 MB.

**Symptom.** Five users ran `put` and `rm` for 100 s on two primaries of 64 to 90 MiB. One reached 0 free bytes, its compaction failed with `ENOSPC`, and `rm` exited 4.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Proposals and copies used the space that a running compaction needed for its output. It failed, and then no longer fitted. | A compaction that takes the disk below `min_free_bytes` claims its output, and runs without the disk's budget. One that cannot fit does not start. |
| A rewrite's blobs were admitted on a flag of the last check, whatever their size. This was found by reading. | They must fit above the deletion reserve. |

Those two fixes left 16 to 26 failed commands in each of three runs, though no `ENOSPC`. Compaction copies what a segment keeps, and segments of 17 MB did not fit into 4 to 5 MB. So deletions freed nothing, and each used more of the reserve.

**The third fix.** Without bulk disks, a segment ends at 3/16 of `min_free_bytes`, so its compaction fits into the quarter that deletions leave. The least garbage of a segment on a full disk shrinks with it, because 1 MiB was a third of such a segment.
In one run of 150 s each, 20 of 143 `rm`s failed before the shorter segments, 0 of 128 with them, and 0 of 136 with the lower threshold too.

**Open.** A segment can still exceed the free space if an earlier release wrote it, if the provider has bulk disks and all are full, or if another program fills the disk. Nothing is lost.

| Option | Why not |
|---|---|
| The same limit with bulk disks | Deletions leave only a 16th of `min_free_bytes` there, which means segments of 48 MiB in a journal of terabytes. |
| Compact the tail of a segment into its own file, and truncate the original | It needs no new format for an uncompacted segment, since a later file overrides the end of an earlier one. But a concurrent read of the old file would look like damage, and the usage is counted by segment. A compacted file has its table at the end. It was not built. |
| Punch holes | A segment would need a stored list of them, which is a new format. |

**Cost.** On a nearly full disk, blobs wait or are refused from the start of a compaction, and not only near its end. By default, a journal of over 16 GiB without bulk disks has 5.3 times as many files. The effect on speed was not measured.

**Test.** `compaction_on_a_full_disk_claims_the_space_of_its_output` and `large_blob_of_a_rewrite_uses_the_deletion_reserve_only_if_it_fits` failed without the fixes.
`disk_that_deletions_have_filled_frees_the_deleted_blobs_of_each_segment` covers the third, and was not run without it.
`full_disk_frees_a_deleted_blob_of_a_segment_that_exceeds_its_free_space` is the expected failure.
