# Changed tests: protocol versions and connections

| Test | Change | Reason |
|---|---|---|
| The expected failures `old-device-applies-late-record` and `first-upgraded-provider-avoided` | Deleted | Each needs a program of an earlier release to work with current ones, which [nodes refuse](../release-refusal.md). The tests in `bucketlog-rpc/src/native/outdated.rs` check that refusal. |
| The scripts `alternating-releases-skip-edit`, `old-gc-after-lost-page-deletes-files` and `old-snapshot-after-lost-page-hides-files` in `fixed/` | Deleted | The same. |

## Independent check

The deletions are justified, since no schedule with an earlier program remains possible. The tests of the refusal use literal bytes, so a model-run check also used the released 0.3:
its `append` exited 1 and its provider logged the request to upgrade. Its ledger nodes formed no majority with upgraded ones.
