# Concurrent repairs of one entry were each counted

Status: fixed. Rank 4. Promises: O3.

**Found by** `damaged_entry_is_repaired_from_a_peer`, which failed once under load.

**Symptom.** `repaired_entries_total` was 2 after one damaged entry, and 16 with 16 concurrent reads.

**Cause.** Each read and the scrub repair the damage that they find.

**Fix.** Replacements take a lock, and count only if the entry is still damaged.

**Failed attempts.** None.

**Cost.** One more read for each repair. A repeated repair still writes its copy.

**Test.** `concurrent_repairs_of_one_entry_are_counted_once`.
