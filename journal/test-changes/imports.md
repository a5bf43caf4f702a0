# Test changes of imports and switches

| Test | Change | Reason |
|---|---|---|
| `ledger_without_the_query_for_posted_checkpoints_permits_a_salvage` | Deleted | It simulated a ledger of release 0.2, to which a client cannot connect any more. |
| Scripts `old-device-names-unfinished-import`, `old-import-ends-during-fence`, `switch-blocks-repeated-old-import`, `salvage-counts-held-seal-as-entry`, `old-device-selects-uncommitted-import` | Deleted | Each needs a running program of release 0.2 beside the current one. |
| Four tests and two scripts that delete an owner's only bucket | They pass `--current` | The current bucket always needs it. `only_bucket_is_deleted_only_as_the_current_one` checks the refusal. |
