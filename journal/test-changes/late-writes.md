# Late writes

| Test | Change | Reason |
|---|---|---|
| `late_write_below_a_later_share_keeps_no_other_file_from_being_copied` | It is no longer ignored. Its workload and timeouts are the same. | [Its stall](../bugs/session-does-not-follow-import-after-partition.md) is fixed. |
| `session_keeps_reporting_a_late_write_that_it_cannot_copy` | It was an ignored expected failure. It now requires the report after the switch and after a restart, and its end after a discard. | [The bug](../bugs/session-drops-report-of-late-write.md) is fixed. |
| `late_append_of_a_guest_is_reported` | It is no longer an expected failure. | [The bug](../bugs/known-partitioned-bucket-saves-after-import.md) is fixed. |
