# A start did not notice a missing segment

Status: fixed. Rank 3. Promises: O7, O3.

**Found by** a review of the store, confirmed by the test below.

**Symptom.** A segment that preceded the last flush of the index was removed, and the store opened without lost state. The
scrub would find most such gaps within 7 days, but never that of the first segment. An extra disk without its `journal`
directory was accepted too.

**Cause.** A start read only the journal after the last flush.

**Fix.** A start compares the names and lengths of all segments, and rebuilds the index for a gap that no replay has seen.
An extra disk in use must have its `journal` directory.

**Failed attempts.** None.

**Cost.** One `stat` for each segment at a start.

**Test.** `start_reports_a_missing_segment_that_precedes_the_last_flush_once` and
`extra_disk_without_its_journal_directory_is_refused_without_loss`.
