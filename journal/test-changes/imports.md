# Test changes of imports and switches

| Test | Change | Reason |
|---|---|---|
| `ledger_without_the_query_for_posted_checkpoints_permits_a_salvage` | Deleted | It simulated a ledger of release 0.2, to which a client cannot connect any more. |
| Scripts `old-device-names-unfinished-import`, `old-import-ends-during-fence`, `switch-blocks-repeated-old-import`, `salvage-counts-held-seal-as-entry`, `old-device-selects-uncommitted-import` | Deleted | Each needs a running program of release 0.2 beside the current one. |
| Four tests and two scripts that delete an owner's only bucket | They pass `--current` | The current bucket always needs it. `only_bucket_is_deleted_only_as_the_current_one` checks the refusal. |
| Scripts `device-stranded-by-earlier-import`, `reused-empty-target-strands-writes`, `sdk-import-is-forgotten`, `undone-import-leaves-bucket-unprotected`, `device-on-undone-import-needs-switch` | Replaced by the fixture `import-lineages.tar.gz` and the two tests of `stored_lineages.rs` | They built released programs. The fixture has what those programs stored. The second script's outage is not repeated; the tests check that the saved write is in each later bucket. |
| Scripts `failed-rollback-drops-access`, `damaged-import-blocks-later-archive`, `first-append-after-import-fails` | Ported to `cargo test` | They are fixed. The last one kills the old primaries instead of pausing them. |
| `earlier_release_gets_no_bucket_until_the_fence_of_a_committed_import_is_removed`, `import_stops_a_running_import_of_an_earlier_release_unless_a_device_has_written_to_it` | Deleted | They tested defenses against a running program of release 0.2. |
| `earlier_release_is_referred_from_an_uncommitted_import_to_its_source` | Now `complete_import_is_not_selected_before_its_commit` | The same interruption, checked with recovery and `switch` instead of the query of release 0.2. |
| `earlier_release_can_neither_remove_a_fence_nor_import_beside_it` | Now `rollback_supersedes_an_import_that_has_fenced_the_bucket` | Its two checks of requests by release 0.2 are deleted, and the third is kept. |
| The tests of `version_2.rs` and `mixed_releases.rs` that need inference | They create bucket 1 before bucket 0, and submit the first import step of release 0.3 themselves | Otherwise the owner has a recorded lineage, and is not one of an earlier release. |
| `rollback_takes_no_grants_from_a_bucket_that_may_be_replaced` | Also expects exit 4 with the grants kept, and a `switch` before the import | An ambiguous lineage needs an explicit choice. |
| `deleted_bucket_leads_to_the_current_one_after_successors_are_recorded` | Deletes the bucket before the record | It stands for a deletion by an earlier release, which cannot follow the record. |
| `check_repeated_choice` | Interrupts the switch when the other bucket has its successor | The chosen bucket is now recorded directly, and not through bucket 0. |
| `provider_without_read_pending_yields_its_log` | Deleted | It simulated a provider of release 0.2. |
| `copy_that_is_being_indexed_is_skipped_only_if_entries_may_be_lost` | Its stub answers `read_pending` with no proposal | It used the stub of that provider. The assertions are the same. |

## Independent check

A model that wrote none of these changes compared them with the earlier tests. The deleted tests and scripts need a running program of release 0.2, or a defense against one. The replacements are as strict, with these exceptions:

| Test | Verdict |
|---|---|
| `reused-empty-target-strands-writes` | **Narrower.** No test imports an outdated archive into that lineage while two primaries are down. |
| `first-append-after-import-fails` | **Narrower** in its fault. The original script, with paused primaries, passed unchanged, as did those of `failed-rollback-drops-access` and `damaged-import-blocks-later-archive`. |
| `deleted_bucket_leads_to_the_current_one_after_successors_are_recorded` | **A different case.** `stored_lineages.rs` deletes replaced buckets after the record. A bucket that nothing links to the lineage now stays independent if it is deleted afterwards. |

## A later change

| Test | Change | Reason |
|---|---|---|
| `refused_append_that_the_successor_holds_is_stored_exactly_once` | One primary runs until the `append` is paused, and is then killed. The import goes to other providers. | An `append` that reaches no primary no longer stores its write. The assertions are the same. |

A model-run check, which did not write that change, read it and found it **as strict**. The `append` is still paused after it has stored its write, bucket 0 still cannot save the entry before the import,
and the successor still holds a copy under another write ID. The test was not run again without its fix.
