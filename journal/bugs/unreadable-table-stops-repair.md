# A compacted segment with an unreadable table was never repaired

Status: fixed. Rank 3. Promises: O3.

**Found by** an existing test, once more eager compaction left it no other segments.

**Symptom.** The disk fails the reads of both copies of a compacted segment's table. The scrub reports damage, but lists no entry, so peers never supply them.

**Cause.** A scan took the records from the footers if the table was damaged, and ended with the error if it was unreadable.

**Fix.** It now takes them from the footers in both cases. Without footers it still fails.

**Test.** `short_outage_of_all_reads_needs_no_peer`.
