# Rewrites and compactions overran the deletion reserve

Status: two causes fixed, one open. Rank 3. Promise: O26.

**Found by** an independent model-run test, which saw 92 KB free with a `min_free_bytes` of 16 MB.

**Symptom.** Five users ran `put` and `rm` for 100 s on two primaries of 64 to 90 MiB. One reached 0 free bytes, its compaction failed with `ENOSPC`, and `rm` exited 4.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Proposals and copies used the space that a running compaction needed for its output. It failed, and then no longer fitted. | A compaction that takes the disk below `min_free_bytes` claims its output, and runs without the disk's budget. One that cannot fit does not start. |
| A rewrite's blobs were admitted on a flag of the last check, whatever their size. This was found by reading. | They must fit above the deletion reserve. |

**Open.** `rm` still fails in that workload once both primaries are near a quarter of `min_free_bytes`. Compaction copies what a segment keeps, and segments of 17 MB did not fit into 4 to 5 MB. So deletions
freed nothing, and each used more of the reserve. With the defaults, that takes a full disk on which each segment of up to 1 GiB keeps more than the 256 to 512 MiB that are free. Nothing is lost.

**The attempt.** The two fixes were meant to end the stall, and three runs still had 16 to 26 failed commands each. None had an `ENOSPC`, and the least free space was 1.5 MB, during a compaction. Smaller segments on a nearly full disk would not shrink the older ones, by argument. A fix must compact a part of a
segment, or punch holes into it. Both change the journal's layout, and neither was built.

**Cost.** On a nearly full disk, blobs wait or are refused from the start of a compaction, and not only near its end.

**Test.** `compaction_on_a_full_disk_claims_the_space_of_its_output` and `large_blob_of_a_rewrite_uses_the_deletion_reserve_only_if_it_fits` failed without the fixes.
`full_disk_frees_a_deleted_blob_of_a_segment_that_exceeds_its_free_space` is the expected failure.
