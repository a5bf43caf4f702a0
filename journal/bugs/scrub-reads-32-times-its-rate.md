# The scrub of a small store read 2 MiB a second

Status: fixed. Rank 4. Promises: O3.

**Found by** [a benchmark](../data-plane-against-0.3.md), in which 60 providers read a constant 129 MB/s. No release has it.

**Cause.** Each second the scrub verified 64 KiB, for which a scan read its window of 2 MiB.

**Fix.** Steps are at least 8 MiB, and are [paced by the interval](../index-merges.md#the-scrub) alone.

**Cost.** A store of under 38 GB is read once a week, and no longer more often.

**Test.** `steps_read_a_store_of_any_size_about_once_per_interval`.
