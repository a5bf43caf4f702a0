# Tests that changed with bulk disks

The journal no longer spreads over the extra disks. See [store-layout.md](../store-layout.md).

| Test | Change |
|---|---|
| The store's `disks.rs` and `startup.rs` | They made the store put segments on a second disk by reporting the first as full. They now move the files there, as a released store has them, and keep every assertion. |
| `segments_go_to_the_disk_with_free_space` | Renamed to `journal_on_two_disks_is_replayed_whole`, which is what it asserts. |
| `batch_that_does_not_fit_its_disk_continues_on_another` | Removed with that behavior: a save must not wait for a bulk disk. `full_disk_delays_durability_and_loses_nothing` covers a full journal disk, and `full_or_failed_bulk_disks_delay_only_the_move` the others. |
| `segments_leave_the_disk_of_the_index_when_it_fills`, `last_segment_leaves_…` | Replaced by `small_fast_disk_moves_blobs_before_it_is_full` and `full_fast_disk_recovers_once_a_bulk_disk_has_space`. Only blobs leave now. |
| `full_first_disk_does_not_block_the_start` | It expected the boot's segment on the second disk. It now starts twice on the full disk, and then rebuilds the index. |
| `volume_that_is_mounted_over_any_disk_stops_the_store_and_gets_no_file` | A mount over a bulk disk of an active store no longer stops it. `volume_that_is_mounted_over_a_bulk_disk_gets_no_file` has that case. |
| `crashes.rs`, `TestDisk::with_eager_compaction`, the simulator's real stores | They also move blobs. |
| The provider's `old_extra_directory_is_refused_unchanged_and_its_volume_stays_usable` | An old bulk disk lacks only blobs, so it is not refused. The replacement requires that the start without the current volume loses nothing once that returns. |
| `old_data_directory_is_current_if_the_extra_directory_has_every_later_segment` | That state no longer exists. The replacement requires the refusal of the old data directory, without a changed file. |
| `provider_with_a_full_first_disk_uses_its_extra_disk_after_a_restart_without_the_ledger` | A data directory below `min_free_bytes` now refuses blobs whatever the other disks have. The replacement requires a move after that restart. |

## Independent check

A model that wrote none of these changes compared each with its predecessor by reading. It ran no mutations.

| Test | Verdict |
|---|---|
| `disks.rs`, `startup.rs`, the renamed test | As strict for a journal on two disks. The files are placed by hand, and the `extra-disks` fixtures supply real ones. |
| The removed test, and the two about leaving segments | Their behavior is gone. The two replacements do not rebuild the index or leave the files on both disks, so only `crashes.rs` of the named tests covers that for blobs. |
| `full_first_disk_does_not_block_the_start`, the mount over a disk | Stricter, and as strict. |
| `crashes.rs` | Its workload has changed. It gains moves and requires one for each seed, but no longer injects faults into a journal that spans two disks, which an upgraded store has. |
| The provider's old extra directory | Weaker by design: the start is no longer refused. The test does not read while the old copy is in use. |
| The provider's old data directory, and its restart without the ledger | As strict for the new rules. The second no longer has a full first disk. |
| `provider_with_an_extra_disk_starts_if_the_disk_of_its_journal_is_full` | It is renamed from `provider_starts_on_its_extra_disk_if_…`, which the table above omits. It is as strict. |
