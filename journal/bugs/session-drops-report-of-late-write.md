# A session's report of a late write that it cannot copy does not last

Status: open. Rank 1. Found by an independent model-run test of [the copy of late writes](known-partitioned-bucket-saves-after-import.md).

**Symptom.** A member's session saves 200 kB in a partitioned folder after its import. The file is missing from the new bucket. The status had an error for 0.6 s, and no call failed.
The same test saw, once or twice each, that small files of a `put` of several were named but not copied, and that only the removal of a late `mv` with a large edit was copied.

**Cause.** `copy_late_changes` records the paths as handled before anyone has received `LateWrites`. The background task gets that error, and succeeds at its retry.

**Not attempted.** The paths must stay in the store and in the status until the application stores or discards them.

**Test.** `session_keeps_reporting_a_late_write_that_it_cannot_copy`, an expected failure that is [ignored for another bug](session-does-not-follow-import-after-partition.md).
