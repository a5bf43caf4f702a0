# Independent check of the tests that changed from `a329e225` to `975befc2`

A model that wrote none of these changes compared each with its predecessor by reading. It ran no mutations. The two of the read queue and the scans are [since restored](restored-strength.md). Changes that only add a case or follow a renamed API are omitted.

## Receipts and admission

| Test | Verdict |
|---|---|
| `entries_that_lose_their_rounds_on_shared_uplinks_lapse_no_receipt` | `56141b1b` was **weaker**: it raised a limit from 15 to 30 s after a failure. `b4bbcdc7` restored it, and the test is now stricter. |
| The deleted `receipts_stop_while_both_links_are_slow_and_one_slow_peer_cannot_stop_them` | As strict for the new rule. Its replacement requires a late receipt beside one slow link, in either direction. |
| `proposal_that_has_lost_before_its_sync_yields_no_receipt` | As strict for the new rule. It also requires that the proposal was made. |
| The six tests of the append limiter | As strict. One had lost its check that no source stays counted, which `b4bbcdc7` restored. |
| `only_the_refusal_of_a_light_stream_restricts_new_devices` | Its replacement no longer checks that the restriction ends. `excess_devices_are_refused_and_the_others_fill_the_capacity` checks the end of an overload. |
| The tests of the read quota and the read queue | They cover the same properties of the new mechanism. **Slightly weaker:** none requires that a disk which serves no source refuses a second source. |
| `excess_devices_are_refused_and_the_others_fill_the_capacity` | Its model changed after a failure. The new one is right, because an append costs CPU time on arrival. The limit on saves is the same, and that on the queue is no higher. |
| `bulk_writer_restricts_reads_to_their_share_and_keeps_no_device_or_light_reader_out` | The expected count fell from 50,000 to 30,000 reads when the controller changed. The tolerance is the same. |
| `read_at_a_follower_ends_the_delay_of_its_checkpoint` | Stricter: only the follower that asks may get the checkpoint. |

## The store

| Test | Verdict |
|---|---|
| `tier_that_does_not_fit_waits_and_then_stops_new_entries` | As strict about refusing and resuming. Merges of pairs no longer exist, and `merges_of_all_tiers_interleave_and_fit_into_a_twentieth_of_the_index` covers little free space. |
| `index_merge_waits_until_its_output_fits` | It counts runs in place of files. `run_continues_in_a_second_table_and_a_merge_frees_its_inputs` still counts the files. |
| `short_scans_of_a_log_match_a_map_during_a_merge` | **Weaker** than its first version in `6f9a868f`. `cafffa76` removed the limit of 20 reads for a scan without a reason, so it no longer checks that a scan skips runs. The comparison of the rows is unchanged. |
| The tests that delete the journal's parity | As strict. Each keeps its assertions, and `damaged_sector_without_a_footer_stops_nothing_and_loses_no_state` covers the same damage with parity. |
| `unready-provider-blocks-salvage` | As strict. Its offsets follow the compact record. |
| `scenario repair` | As strict. The destroyed provider has as many buckets, with the same rate and limit, beside more load on the others. |
| The deleted `full-data-directory-refuses-writes` | Its replacement tests only the store. The [sixth check](../promise-check.md#the-sixth-check) spilled on real processes, but no test in the repository replaces that part. |

## Devices, files and others

| Test | Verdict |
|---|---|
| `check_offline_large_file` | As strict. It has the same 3 MB file before the note, requires the cached note after an offline start, and checks the removal in the bucket. It also requires the state `Unsaved` offline. |
| The imports on another network in `archive_damage.rs`, `salvage.rs`, `replacement/` and `accepted-history-loss-undoes-rm` | As strict. They supply the phrase, which a new profile no longer stores, and keep their assertions. One now uses `--keep-phrase`. |
| `import_of_a_bucket_whose_creation_the_ledger_lost_does_not_reuse_its_id` | As strict about the ID and the data. The import now needs the phrase, and the test requires the error without it. |
| `archive_and_phrase_restore_the_data_offline_and_on_another_network` | As strict. The exact sequence number is one higher. |
| `append_retries.rs` | As strict. It signs with the device's key, and a new test covers a profile with the phrase. |
| `stored_formats.rs` | As strict. It requires the new key `device_name`, and compares all others. |
| The simulator's check of an entry's writer | As strict for other keys. It accepts a device only until the log has its revocation. |
| The model of devices | Stricter in its steps, though its seeds now draw other sequences. It no longer notices an unexpected empty directory. |
| `assert_validity` of signatures | It now runs the caching verifier only with a key cache. The batch and single checks are unchanged. |
| `server_follows_an_import_and_ends_writes_with_a_revocation`, and the provider's hooks for a paid bucket's record | Stricter; as strict. |
| `move_to_cheaper_primaries_pays_the_former_ones_for_the_write_allowance_that_was_used_in_advance` | As strict. One expected amount follows the changed rule. |
