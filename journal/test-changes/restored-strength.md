# Tests that regained their strength

No assertion was removed, except the link queue's, which an exact one replaces.

| Weakness | Change |
|---|---|
| `crashes.rs` had no journal on two disks. | The new `fault_at_each_step_on_a_journal_that_spans_two_disks_loses_no_durable_write` injects all four faults at each step, and requires that segments return. |
| The provider's old extra directory was never read. | `old_extra_directory_loses_no_state_and_its_volume_stays_usable` also starts on the old copy, and requires the blob's repair and a correct read. |
| `short_scans_of_a_log_match_a_map_during_a_merge` had no limit on reads. | It has its first limit again, of under 20 reads for a scan. |
| `full_queue_drops_only_its_own_class_until_it_drains` allowed 1 MiB of error. | It requires the exact number of messages in each class. |
| No test required that a disk which serves no source refuses another. | The new `disk_that_serves_no_read_refuses_further_sources` does. |
| No test gave the decoder of a stored copy arbitrary lengths. | The new `copy_with_any_length_field_and_file_length_is_rejected` enumerates them. The decoder still has no fuzz target. |

An independent model-run check read these changes, and found them as strict as before, except where this page says otherwise.
