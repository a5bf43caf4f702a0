# The original reproductions

The bugs that were found at `d96856e` came with 231 scripts. All ran on a debug build of `1985155`, on a machine whose load
average was about twice its 32 cores. Their controls were not run again.

| Result | Scripts |
|---|--:|
| Pass unchanged | 180 |
| Pass in a later run, with the setups below | 42 |
| Show a bug that was still open | 6 |
| Fail for another reason | 3 |

A second model compared the changed scripts with the originals, and ran none. The table has every change: seven edited scripts, and a hook
that creates `ledger.bootstrap` only once all ledger nodes are empty. No injected fault changed. They are as strict, with three exceptions:

- `import-request-omits-entry-count` is **narrower**. `--term 1d` changes the command under test, so it does not show that a paid request
  suffices for a plain `import` of a prepaid bucket.
- `evicted-provider-equivocates-free` is **narrower**. The provider equivocates after its eviction but before the slash, which now comes later.
- `known-salvage-drops-last-round` is **weaker**, as the new archive format requires. The saved entry may be present without a checkpoint.

| Scripts | Change |
|---|---|
| 35 that delete a new ledger's data to change its genesis | Create `ledger.bootstrap`, as the changelog says. The next three are among them. |
| `known-verdict-on-honored-receipt` | Reads entry 3 in place of 2, because a grant adds an entry. |
| `exit-blocked-by-unrelated-recovery` | Ignores the exit code of its preparatory audit, which could not audit one primary. |
| `import-request-omits-entry-count` | Passes `--term`. |
| `evicted-provider-equivocates-free` | Shortens the delay of the eviction to 40 s and the period for late answers to 60 s, and waits 90 s in place of 30 s for the eviction that precedes its test. |
| `dispute-after-import`, `import-hides-lapsed-receipts` | Give the consent that is now required: `--roll-back`, and in the second also `--salvage`. |
| `known-salvage-drops-last-round` | Adds `unconfirmed_count` to the archive's size. |
| `revoked-key-keeps-unfinished-import`, `recover-selects-unfinished-import` | None. The first run had inherited an ignored SIGINT. |
| `state-copy-never-ends-on-slow-link` | None. **It failed in one of three runs**: after 121 s the node had received twice the state's size, and was not ready. See [oversized-chunk-restarts-state-copy](bugs/oversized-chunk-restarts-state-copy.md). |

| Other failure | Reason |
|---|---|
| `failed-starts-forget-boot` | Its 4,096 starts did not end within 900 s. |
| `record-parts-leak-quota` | [Its limit is below the reserve](bugs/record-parts-leak-quota.md) and the summaries. |
| `replacing-two-nodes-stops-ledger` | It follows [a procedure that the runbook no longer has](test-changes.md#after-d96856e). |

## The store's scripts with bulk disks and parity

Of the 22, 18 pass unchanged, among them `added-disk-stays-unusable` and `failed-starts-forget-boot`. The other four pass as adapted copies:

| Script | Change |
|---|---|
| `refused-start-drops-disks` | It waits for a bulk segment instead of a journal segment, and also requires that no blob needs a repair. |
| `replay-revives-abandoned-updates` | It finds the update in the new encoding, and deletes the parity and the footers. |
| `known-miscorrected-record-stops-provider` | The same. It damages the entry's ID instead of the checkpoint's size, whose offset now varies. |
| `upgrade-reports-false-loss` | **Weaker:** it upgrades from 0.3, since no build of 0.1 was at hand. |
