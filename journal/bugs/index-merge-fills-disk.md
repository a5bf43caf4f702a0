# A failed index merge leaks disk space at each retry

Status: fixed. Rank 3. Promises: W9.

**Found by** an independent model-run test of the store.

**Symptom.** A full index merge starts with less free space than the index's size. It fills the disk, appends exit 4, and each
retry consumes newly freed space.

**Cause.** `compact_later_tiers` checks no space, and `retry_while_full` retries as soon as `min_free_bytes` is free. `lsm-tree`
keeps a failed merge's tables until the next open.

**Fix.** A merge starts only if the size of its input fits beside half of `min_free_bytes`, and is reconsidered every
second. The tables of a flush or merge that found the disk full are removed before it is repeated.

**Failed attempts.** None.

**Cost.** Reads slow down while a merge waits, and writes stop once 48 flushes are unmerged. New blobs are refused during a
merge that takes the disk below `min_free_bytes`.

**Test.** `index_merge_waits_until_its_output_fits` and `flush_that_finds_the_disk_full_leaves_no_table`.
