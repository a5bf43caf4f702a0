# A session's report of a late write that it cannot copy did not last

Status: fixed. Rank 1. Found by an independent model-run test of [the copy of late writes](known-partitioned-bucket-saves-after-import.md).

**Symptom.** A member's session saves 200 kB in a partitioned folder after its import. The file is missing from the new bucket. The status had an error for 0.6 s, and no call failed.

**Cause.** `copy_late_changes` recorded the paths as handled before anyone had received `LateWrites`. The background task got that error, and succeeded at its retry.

**Fix.** A session stores the paths, encrypted and synced, before it records them as handled. `Status::failed_edits` lists them, also in other tabs and later sessions, and no unrelated call fails.
A path leaves the list when this device saves or removes it again, or discards its edits.

The same mistake was in two more places. `receipts` and `dispute` dropped the error when they opened a shared folder, and now leave the copy to the next command.
A session whose copy failed in an outage did not repeat it before its next start, and now does so in the background. Neither has a test of its own.

**Cost.** The store has the new values `late-writes/`, which earlier releases ignore. A session reads them every 1.5 s.

**Tests.** `session_keeps_reporting_a_late_write_that_it_cannot_copy`, which was an expected failure, and `member_session_reports_late_changes_until_it_repeats_them`.
