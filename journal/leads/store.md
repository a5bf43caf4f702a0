# Suspected faults of the provider's store

| Lead | Result |
|---|---|
| Replay revives abandoned updates after a damaged pack, a lost deletion or a passing read error | Not reproduced. `replay_matches_the_running_store_*` damages random records and injects read errors, and passed with `STORE_TEST_SEEDS=24`. |
| `ENOSPC` or `EMFILE` from `tempfile` deletes the index | Fixed earlier, by reading: `convert_error` goes by the error's kind. |
| `EIO` on every copy of the identity replaces the secret | Fixed earlier. `start_that_can_read_no_copy_of_the_identity_keeps_it` passed without a change. |
| A segment that cannot be opened once is never compacted | Fixed earlier, by reading: only a missing file or table counts as unreadable, and other errors are retried. |
| A missing segment before the last flush; an extra disk without `journal/` | [Reproduced and fixed](../bugs/missing-segment-unnoticed-at-start.md). |
| Extra directories have no lock | [Reproduced and fixed](../bugs/extra-disk-has-no-lock.md). |
| `disks` and `disk-id` have no checksum | By reading: damage to either makes the IDs differ, and the start is refused without a change. |
| After a disk's removal, entries stay missing until they are read | [Reproduced and fixed](../bugs/removed-disk-leaves-missing-blobs.md). |
| A full disk or quota at the start ends the provider | [Reproduced and fixed](../bugs/full-disk-at-registration-exits.md). |
| One flipped bit in the last commit record | [Reproduced and fixed](../bugs/flipped-commit-bit-looks-like-rollback.md). |
| Deletions of metadata keys and rows of catch-up checkpoints stay forever | Not tested. By reading, the former do stay. Both cost space and lose nothing. |
| The page cache hides damage from the scrub | [Reproduced with a simulated cache, and fixed](../bugs/page-cache-hides-damage-from-scrub.md). |
| The scrub skips the rest of a bucket after `EIO` | [Reproduced and fixed](../bugs/scrub-skips-bucket-after-read-error.md). |
| `restore_runs` skips a collapse entry after `EIO` | [Fixed](../bugs/start-skips-unreadable-collapse-entry.md). |
| A damaged update cuts later entries from a salvage | [Reproduced, and fixed](../bugs/damaged-update-truncates-salvage.md). |
| A salvage calls an entry lost after `EIO` | Reproduced with two failed reads in a row, and fixed. A salvage calls an entry lost only if it stays unreadable while its disk answers other reads. It repeats a failed read for 1 s, and then fails the request. `salvage_calls_no_entry_lost_after_read_errors` tests that. |
| Merges of the later tiers, tables over 64 MB, restarts with very many buckets | The first two pass `rows_survive_merges_through_every_tier` and `run_continues_in_a_second_table_and_a_merge_frees_its_inputs`. The third is not tested. |
| A salvage skips a copy that answers `CatchingUp` | [Fixed](../bugs/salvage-skips-copy-being-indexed.md). |
| Retirement drops the target of a partial catch-up | Not run. By reading, `enter_epoch` does, so a salvage no longer learns the size from that provider. With the ledger it gets the size from the activation. Without it, it says only that later entries may be missing. |
| A volume is mounted over the directory of a running provider | Reproduced and fixed, for a provider that [waits for the ledger](../bugs/late-mount-marks-volume-lost.md) and for one that [serves](../bugs/late-mount-hides-boot-segment.md). The files of `lookups/` and `accept-disk` are written by path, just after a check of the directory. |
| SIGTERM waits for an index rebuild | [Reproduced with a blocked start, and fixed](../bugs/sigterm-waits-for-index-rebuild.md). The same change covers a read that hangs on a bulk disk, which was not run. |
| One zeroed sector makes a lone survivor's salvage return nothing | [Reproduced, and fixed](../bugs/lost-bucket-record-empties-salvage.md). |
| Damage at the end of a data segment needs `accept-disk` | [Reproduced, and fixed](../bugs/zeroed-sector-at-segment-end-blocks-start.md) for an idle store. Under load the last half second has no parity. Its loss cannot be told from a rollback, so the start asks for consent and changes nothing. |
| Removing the disk with the latest records needs no consent, contrary to crates/bucketlog-store/README.md | Seen once, when the journal continued on extra disks. By reading, the last segment is now always in `data_directory`, and never spills. Such a removal before the first start of an upgraded store was not run. |
| Removing an extra disk needs `accept-disk` | Seen once by a model-run test. crates/bucketlog-store/README.md now states when it does. |
| A salvage ends early and does not say so | [Reproduced in two ways, and fixed](../bugs/salvage-ends-early-without-evidence.md). |
| A check misses an entry whose update follows it by over 16 MiB | [Reproduced, and fixed](../bugs/repair-misses-entry-of-slow-round.md). |
| A provider falls far below its deletion reserve | [Reproduced, and two causes fixed](../bugs/rewrite-and-compaction-overrun-reserve.md). |
| A restart forgets damage; footers starve; `restore-journal` cannot be repeated; transient `EIO` loses a blob; a catch-up fills the disk | Fixed earlier: [damage](../bugs/restart-forgets-damage-and-provider-is-slashed.md), [footers](../bugs/restarts-and-compaction-postpone-footers.md), [restore](../bugs/interrupted-restore-cannot-be-repeated.md), [`EIO`](../bugs/rewrite-discards-blobs-after-read-error.md), [catch-up](../bugs/full-data-directory-never-spills.md). |
| Spilled segments return into the space of a rebuilt index | Fixed earlier, by reading: `get_spare_bytes` counts the unflushed rows. |
| `EIO` in a move, or a slow listing of a bulk disk, leaves blobs in the journal for good | Not run. By reading, both still can. It costs space in `data_directory` and loses nothing: compaction drops a blob only if an extent has it, and after `restore-journal` every entry is located or fetched. |
| A read that races with a collapse fails with "NodeId does not exist" | Not run again. By reading, it is an error and never a wrong hash. Each heartbeat repeats the answer to a challenge, and an audit repeats its request before it escalates. |
| `install_compacted` syncs only the first replaced segment's directory | No loss, by reading. Only the first can have the new file's name. Another one that returns after a power loss has the same records, and a start keeps either it or the file that covers it. |
| A hung bulk disk, or records that stay unreadable beyond parity, prevent a start | A refusal that changes nothing, by reading. A hang at the first read [names the disk after 30 s](../bugs/hung-bulk-disk-blocks-start.md), and a later one still blocks. Unreadable records may be an outage, so giving them up needs the operator. |
| A record of version 1 or 2 is corrected wrongly | Not reproduced on a store, and not changed. Its CRC cannot tell one flipped bit from other damage with the same syndrome, which needs multi-bit damage and a chance of its bit count over 2^32. Refusing all such corrections would turn every single flip without a footer into lost state. |
| "An anchor is lost" is logged for an expired anchor | Not run. It is a log message about a proof that has expired. |
