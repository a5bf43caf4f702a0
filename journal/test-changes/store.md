# Changed tests of the store

## The read-only start

`StoreConfig::may_be_old_copy` and `enable_extra_directories` no longer exist: an unconfirmed store writes to no disk at all. The tests of
`tests/store/disks.rs` that used them are replaced in `tests/store/startup.rs`.

| Former test | Replacement |
|---|---|
| `old_copy_changes_no_file_of_an_extra_disk` | `read_only_store_serves_reads_and_changes_no_file` compares every file of every disk, not only the extra disk's segments. |
| `old_copy_is_refused_if_an_extra_disk_has_later_segments` | The same name. It also requires that each refused start changes no file. The former version compared the extra disk only after the refused starts had cut off its zero fill. The accepted start now does that, so the comparison allows for removed zeros. |
| `first_segment_moves_to_the_emptiest_disk_once_that_is_enabled`, `full_first_disk_enables_the_extra_disk_only_if_the_journal_ends_there` | `full_first_disk_does_not_block_the_start`: the first segment goes to the emptiest disk at once, wherever the journal ends. |
| `removal_of_one_of_two_extra_disks_is_not_taken_for_an_old_copy`, `segment_that_returns_after_a_refused_start_is_no_loss`, `loss_is_not_recorded_on_a_volume_that_replaced_the_open_directory` | Moved. `activate(false)` stands for `may_be_old_copy`. |

## The index's own tables

`WriteFault` replaces `pwrite64` in place of `write`, because the tables are written with that call. `flush_that_finds_the_disk_full_leaves_no_table` is unchanged, and still waits until the fault has hit.

The simulator's store now stops a read at `max_bytes`, as the contract says. No seed, limit or assertion changed.

## A race in a new test

`rebuild_that_exceeds_the_memory_keeps_the_old_index_until_the_activation` failed once on a loaded machine. A replay flushes only at the record of an earlier flush, and the setup did not wait for
the flush thread to write one. It now does. The assertions are unchanged.

## Independent check

A model-run check compared the tests of the read-only start with those of release 0.3. They are as strict or stricter. `first_segment_moves_to_the_emptiest_disk_once_that_is_enabled` also
restored `data_directory` and expected no loss; `old_data_directory_is_current_if_the_extra_directory_has_every_later_segment` has that case. The change of the racing test only adds a wait to its setup, as its diff confirms. The section on the index's tables was judged from its description only.

## Durable checks

- `bulk::old_copy_of_the_data_directory_is_detected_and_deletes_no_later_segment` expected foreign segments to be removable as soon as the lost state was acknowledged, which is
  [a bug](../bugs/old-data-directory-deletes-both-copies.md). It now requires that they are not, runs the checks, and continues as before.
- `compaction::superseded_metadata_is_reclaimed` compares all metadata. It now leaves out the one key `store/pending-checks`, which every store writes.
- `lost_disks::restored_journal_has_every_log_after_a_power_loss_at_any_step` allowed the repeated restore to be refused. It now requires that it succeeds.
- `provider_repairs_a_damaged_registration_without_consent` destroys every copy of one record, and failed once on an overloaded machine. It now also removes the footers, which a slow start can have written. That cause is inferred. The assertion is unchanged.

An independent model-run check read the first three changes under "Durable checks". They are as strict or stricter, but the third no longer opens a restore that was never interrupted.
