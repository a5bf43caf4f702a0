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

At `bc255fa0`, the 18 passed again on a debug build. The adapted copies were not run.

## All scripts on 0.4

All 231 ran on a release build of `d1672916`, at a load average of 80 to 150 on 32 cores. The SDK programs were development builds. The controls were not run. The 18 scripts for files and networks also passed.

| Result | Scripts |
|---|--:|
| Pass. Five of their programs first needed the changelog's change of `Connector`, and one of those a new field of a request. | 184 |
| Pass with the setups below | 26 |
| Do not pass on 0.3 either, for the reasons above | 12 |
| `halted-bucket` shows the [known halt](bugs/known-equivocator-and-disk-loss-halt.md), in 3 of 4 runs. It did so in 3 of 3 on 0.3. | 1 |
| `stopped-process-blocks-profile` found [a new bug](bugs/suspended-start-blocks-profile.md), which is fixed. | 1 |
| Depend on the old layout of the store. Their adapted copies of the previous section were not run again. | 3 |
| Need a build of 0.1, which was not made | 2 |
| `discarded-edit-is-saved` and `prepare-write-multiplies-timeout` open a document offline with a new cache, which now fails by design. They were not adapted. | 2 |

The 26 follow the changelog's upgrade steps: `init --keep-phrase`, `delete-bucket --current`, `fund --writes 0`, and the names of protocol version 2. Eight need the example `notes` of 0.3, which compiles
unchanged against 0.4. `upgrade-reports-false-loss` is **weaker**, because it upgrades from 0.3. `rejoin-stale-limits` passed in four runs. In two others its setup failed, because the entry that must stay
unsaved was saved.
