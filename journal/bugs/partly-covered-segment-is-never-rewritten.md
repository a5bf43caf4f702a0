# A missing segment that footers cover only in part is never rewritten

Status: fixed.

**Found by** the simulation in `crates/bucketlog-store/tests/store/recoveries.rs`, on simulated disks. It was not reproduced with real processes.

**Symptom.** `damaged_ranges` stayed above 0 although no entry was missing.

**Cause.** A start registered a missing range for compaction only if footers covered all of it.

**Fix.** It does so if a footer covers any of it.

**Cost.** None.

**Test.** `recoveries::missing_segment_that_footers_cover_in_part_is_rewritten`.
