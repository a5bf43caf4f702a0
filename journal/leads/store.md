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
| SIGTERM waits for an index rebuild | Not run. By reading it still does. |
| One zeroed sector makes a lone survivor's salvage return nothing | [Reproduced, and fixed](../bugs/lost-bucket-record-empties-salvage.md). |
| Damage at the end of a data segment needs `accept-disk` | Seen once by a model-run test. An earlier build repaired itself. |
| Removing the disk with the latest records needs no consent, contrary to crates/bucketlog-store/README.md | Seen once by a model-run test. An earlier build did the same. |
| Removing an extra disk needs `accept-disk` | Seen once by a model-run test. crates/bucketlog-store/README.md now states when it does. |
