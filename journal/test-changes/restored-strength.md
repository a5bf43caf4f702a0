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

## Second pass

A model that wrote none of the weaker tests made these changes. No second model has read them.

| Weakness | Change |
|---|---|
| `requested_folder_gets…` was refused with 30% of the vault's term, where the threshold is 40%. | It has 39%. `requested_folder_with_41_percent_of_its_vaults_term_needs_no_further_payment` has the other side. |
| `daemon_spends_a_short_budget…` spent only 66% of its budget. | `urgent_renewals_exhaust_a_short_budget_on_the_buckets_that_end_first` has the former budget and the same expected days, and requires the refusal of a sign-up. Both check the payment to 0.1%. |
| The hook of `forwarded_appends_keep_their_order…` might discard nothing. | Each of the nine cases repeats until a `Forward` was discarded, and every run must keep the order. |
| `refuse_forwarded_entry` allowed each case 10 s. | Each case has its own limit, and ends at the outcome. |
| No test required that a ledger whose directories have moved resumes without a command. | `a_cluster_whose_directories_were_moved_resumes_by_itself_if_only_one_was_copied` does. Five copies must still wait, because they may be old. |
| In `bucket_that_the_ledger_has_replaced…`, the paused primary could find the fence in its socket. | The ledger restarts between the pause and the import, which ends that primary's feed. |
| `shares::model` dropped the failed append of an abandoned `share`. | The vault saves it 0 to 15 steps later, and the model follows an accepted `Attach`. The delays have their own generator, and seed 270 always runs. |

The model still drops an `Attach` whose directory was removed meanwhile. In one of about 55 seeds, the vault accepted such a record for an empty directory, and then had an attached folder that no listing showed.
That folder had neither files nor members.
