# Leads in rounds, migrations, imports, files and the SDK

An independent model-run test examined these suspicions from reviews of `d96856e`. "By reading" means that nothing was run.

| Lead | Result |
|---|---|
| Rounds and reads 1: unreachable ledger leader | Its trigger is fixed with [unreachable-ledger-leader-stalls-buckets](../bugs/unreachable-ledger-leader-stalls-buckets.md), by reading that report. `Clock::advance` still counts all uptime; not run. |
| Rounds and reads 2: `/health` misses a missing decided round | Fixed with [known-equivocator-and-disk-loss-halt](../bugs/known-equivocator-and-disk-loss-halt.md). |
| Rounds and reads 6: a lost proposal is replaced by a shorter one | Fixed with [shortened-proposal-drops-receipts](../bugs/shortened-proposal-drops-receipts.md). |
| Rounds and reads 7: a known lag does not block a revoked reader | Reproduced and [fixed](../bugs/lagging-primary-serves-revoked-reader.md). |
| Rounds and reads 8: an audit during a migration | Reproduced in 4 of 4 overlapping audits: each exits 4 with "3 of 3 primaries could not be audited". Not filed, because E17 allows an inconclusive result. |
| Rounds and reads 9: a timely save marked `is_saved_late` | Reproduced for 3 of 3 receipts after a migration, with a `dispute_retention` of 2 s, which must exceed 24 hours. Each verdict had `lost_proof`, and `verify` called the outcome unknown. With the default, the same run left no receipt to dispute. Not filed. |
| Migration 1: confirmation from an unclaimed empty disk | [Fixed](../bugs/unclaimed-disk-confirms-copy.md) for `Confirm`. |
| Migration 2: unprunable bucket | Reproduced and fixed: [sealed-bucket-cannot-be-pruned](../bugs/sealed-bucket-cannot-be-pruned.md). |
| Migration 3: final refusal from outdated limits | The state that it needs is fixed with [rejoin-stale-limits](../bugs/rejoin-stale-limits.md), by reading that report. |
| Migration 4: receipt at the end of a term | Fixed with [term-end-cancels-transferred-receipt](../bugs/term-end-cancels-transferred-receipt.md). |
| Migration 5: `migrate` during a resumption | Reproduced and [fixed](../bugs/migrate-fails-during-resumption.md). |
| Migration 6: creation retry after a move | Not reproduced: `account create-buckets` with the same request exits 0 after a `migrate`. The ledger's `create_bucket` still compares with the current primaries, and rejects the request without a charge. A repeated `init` after a move stops at the existing profile. |
| Migration: two destinations are cut off from different sources | Reproduced in `destinations_that_are_cut_off_from_different_sources_delay_no_write`. Only one source hears all destinations, so no seal starts. No write waits, and the bucket moves once either link returns. Not filed, because M8 holds. Trusting that one source would let a Byzantine one seal before a copy is complete. |
| Export: `switch` undoes the import of an empty archive | Not reproduced: after `export` and `import` of an empty bucket, `switch` selects bucket 1. |
| Export: one damaged journal record cuts off a salvage | Reproduced with 8 inverted bytes in the journal of a lone primary with 40 entries: in 5 of 48 trials after SIGKILL (up to 23 entries), and 1 of 23 after SIGTERM. Each such salvage counted them as missing. In the trials after SIGKILL, the start left the segment's bytes unchanged. Not filed, because X1 and X4 allow a reported gap. |
| Export: `export` replaces a symbolic link | Not reproduced: the link stays, and its target has the new entry. |
| Import: a writer makes an unfinished import look complete | Fixed with [revoked-key-keeps-unfinished-import](../bugs/revoked-key-keeps-unfinished-import.md) for granted keys, by reading: every policy is copied inactive. For the owner's devices, see [import-in-place-drops-write](../bugs/import-in-place-drops-write.md). |
| Import: `replace_policy` overwrites a concurrent revocation | Fixed with [import-loses-concurrent-revoke](../bugs/import-loses-concurrent-revoke.md), by reading: each policy of a replacement names the version that it has read. |
| Import: a kill during `switch` leaves two writable buckets | Fixed with [recover-selects-abandoned-import](../bugs/recover-selects-abandoned-import.md), by reading: the source is fenced first, and the target stays fenced until the ledger's commit. |
| Import: an interruption after the final policy pays again | Fixed by reading: `Copier::can_resume` accepts the fences of earlier attempts. |
| Export: `open_prefix` truncates a finished archive | Fixed with [export-truncates-finished-archive](../bugs/export-truncates-finished-archive.md), by reading that report. |
| Import: a delete entry that was admitted before the fence is confirmed and not copied | Reproduced: [import-drops-confirmed-delete](../bugs/import-drops-confirmed-delete.md). |
| Files: an empty file of mode 0200 | Reproduced once for a non-root user: neither a later `chmod` nor the removal applies, and `sync` exits 1 with "Permission denied" for that path. Not filed, because F12 covers a failed path. |
| Files: one discarded version fails `get --version` of a tree | Reproduced once: after `gc --keep 0` of one file, `get --version` and `ls --version` of its directory exit 1, name that file and restore nothing. The other file is restorable by its own path. Not filed. |
| Files: removing an ignore rule removes a locally deleted file from the bucket | Not reproduced: with the rule removed on the same device and on another, `sync` downloads the file again. |
| Files: `set_base` with a profile from a backup | Not reproduced: after restoring the profile and a `get` of one file, `sync` downloads the other outdated file and uploads nothing. |
| Files: an early `get` hides the enclosing `sync` state | Not reproduced: `get` of one file, `sync` of its directory, a remote edit, `sync`, then `put` of a local edit gave no conflict. See [sync-of-subdirectory-ignores-bases](../bugs/sync-of-subdirectory-ignores-bases.md). |
| Files: a backup's last copy while the original is unplugged | Not reproduced: after `rm` and with the original directory renamed, `sync` of a copy keeps the file and lists it as skipped. No file system was unmounted. |
| Files: the root's mode after a killed first `get` | Reproduced: [killed-get-keeps-default-root-mode](../bugs/killed-get-keeps-default-root-mode.md). |
| Files: a colliding name on a case-insensitive file system | Fixed with [case-collision-is-silent](../bugs/case-collision-is-silent.md), by reading that report. |
| Files: a kill before `reset_implicit_directories` | Reproduced: [interrupted-commit-widens-directory](../bugs/interrupted-commit-widens-directory.md). |
| Files: an in-place `write` of over 3 s | Reproduced: [long-write-is-read-torn](../bugs/long-write-is-read-torn.md). |
| Files: `rm` discards another long name's removed conflict copies | Reproduced: [rm-discards-copy-of-other-long-name](../bugs/rm-discards-copy-of-other-long-name.md). The same ambiguity in replay is reproduced as [save-removes-copy-of-other-long-name](../bugs/save-removes-copy-of-other-long-name.md). |
| Queue: a removal is dropped after another editor saves identical contents | Not reproduced for a removal alone, with the `notes` example. Reproduced if it replaces a queued edit: [removal-dropped-after-identical-save](../bugs/removal-dropped-after-identical-save.md). |
| SDK: requests to a deleted bucket end as "unavailable" | Not reproduced with the CLI: after `delete-bucket`, another device's `append` exits 1 and says that the bucket is deleted. The SDK was not run. |
| SDK: the cache's name lacks the network | Fixed with [archive-cache-causes-gc-loss](../bugs/archive-cache-causes-gc-loss.md), by reading. |
| SDK: a stale process overwrites the cache index | Fixed with [document-reverts-after-save](../bugs/document-reverts-after-save.md), by reading: `Cache::store_index` keeps a later index, under a lock. |
| Queue: reads skip a damaged queued edit | Reproduced: [read-skips-damaged-edit](../bugs/read-skips-damaged-edit.md). |
| Queue: long names fall outside `get_conflict_range` | Cause still present by reading; not run. Repeated edits are now also rejected by the edit table, which does not use that range. |
| Others: a frozen ledger time that is far ahead | Time no longer freezes, with [corrected-clock-freezes-ledger-time](../bugs/corrected-clock-freezes-ledger-time.md), by reading. A brief step is now [ignored](../bugs/known-clock-step-drains-escrow.md), but [not at a start](../bugs/wrong-clocks-at-start-drain-escrow.md). Its effect on collapse was not run. |
| Others: a wrongly corrected entry ID | Its cause is [known-miscorrected-record-stops-provider](../bugs/known-miscorrected-record-stops-provider.md), by reading that report; not run. |
| Others: the offline queue keeps an expired write ID | Not present, by reading: a queued edit stores no write ID, and each append generates one. |
| A full disk's queued blob blocks a deletion; many short reads on a slow link; a move just before a ledger outage | Not run. [known-full-disks-refuse-delete](../bugs/known-full-disks-refuse-delete.md), [slow-link-batch-timeout](../bugs/slow-link-batch-timeout.md) and [stale-device-ledger-outage](../bugs/stale-device-ledger-outage.md) list them. |

## Suspected losses, wrong answers and stalls of earlier runs

These attempts used debug builds on one machine of 32 cores, whose load average was 50 to 135. None has the size of the original run.

| Suspicion | Attempt | Result |
|---|---|---|
| Two processes of one profile saved 15 queued edits twice | Two such processes and a second device edited three notes, with 476 kills and 30 pauses of providers. Two of four runs had a concurrent `gc`. | No duplicate among 4,668 saved edits, and no loss in the runs without `gc`, the only ones that can show it. The same load gave no duplicate on d96856e either, so **the cause of the 15 is still unknown**. [queue-late-attempt](../bugs/queue-late-attempt.md) and [superseded-edit-rewritten](../bugs/superseded-edit-rewritten.md) are fixed candidates. A repetition on 412eb11e, whose commits no longer expire, ran the same three editors for 150 s, killed each every 0.1 to 1.8 s, and paused one or two providers for up to 3 s. It had no duplicate among 4,719 saved edits with a concurrent `gc`, or among 4,377 without. It did not check for losses. |
| `sync` of copied directories loses edits in other seeds | 2,000 seeds of the file simulation, from 300,000 | None failed. |
| A saved write ends as `Expired` | A retry after a collapse | Reproduced: [collapsed-retry-has-no-position](../bugs/collapsed-retry-has-no-position.md) and [retry-restores-deleted-entry](../bugs/retry-restores-deleted-entry.md). |
| A paused peer and a silent feed stall a bucket | Ten appends, each with one provider and one of five ledger nodes paused | Each was saved within 1.4 s. In the simulator, the stall lasts while the feed is late and the paused peer's link stays open. |
| Lapses with a quorum, unfinished migrations and slow writes under faults | `--random-faults` with seeds 303 and 304: 7 providers, 300 migrations and 60 s each | No lapse, violation or unfinished migration. The slowest of 32,303 writes took 3.8 s. |
| Repair collapses without CPU | `scenario repair --scale 0.05` | It passed. The slowest write took 2.6 s. |
| A huge client backlog saves nothing | 30,000 writes/s for 20 s, with all nodes on two cores | 180,691 were saved and 419,726 were not. No receipt lapsed. |
| Overload by devices gives a late save without a verdict | 300 sessions/s for 20 s, with all nodes on two cores | **Reproduced**: 3 of 36,588 writes were seen saved 30 to 31 s after their receipts, which the checker reports as `lapsed_receipt`. It found no `missing_evidence`, so they seem to have been anchored in time. By reading, a client replaces an acknowledged request after 4 s, and an overloaded primary refuses the repetition. That is not confirmed. A higher load shows [device-overload-lapses-receipts](../bugs/device-overload-lapses-receipts.md). |
| One run of `clients_that_hold_all_response_buffers_of_their_host_do_not_block_a_peer` took 13 s | 420 runs, with four copies on two cores or eight on three | All passed, the slowest in 3.9 s. The cause is still unknown. |
| An adversary that keeps its peers behind delays a final refusal | Seed 4610 with slow links, on two drafts of [handoff-contest-waits-for-ledger](../bugs/handoff-contest-waits-for-ledger.md) | A write stayed unfinished for 40 s, while the primaries answered `Unauthorized` and `CatchingUp`. The seed passes with the final change, which skips its short hand-offs. [catch-up-delays-final-refusal](../bugs/catch-up-delays-final-refusal.md) may therefore be incomplete. Not run on real processes. |
| Stalls of 1 s under uniform load | 2,000 writes/s for 40 s | The slowest write took 2.1 s. Not traced, since the machine's load can explain it. |
| A diverged ledger node answers wrongly for 500 ms; two colluders hide a fork from a version 1 checkpoint | Not run | Each needs a modified node. |
| Ledger overload by reads or by a bulk renewal | Not run | They were seen with 3 million buckets. |

These came up later, and are not settled.

| Lead | State |
|---|---|
| With a new ledger beside providers of 0.4, against the order of the upgrade, buckets stalled and receipts were not honored. | Seen once. One bucket that had moved to such providers returned an empty policy. |
| Appends of large blobs outlive their timeout in an overload. | Up to 61 s with a timeout of 15 s, and all were saved. The progress of earlier uploads postpones the timeout by design. |
| The simulator's connections survive a provider's restart, and lose requests silently. | Settled. The seeds from 3,000,000,000,000 on reset them, and such a write then takes under 5 s. Earlier seeds keep their traces, in which the provider withholds those answers. |
| A device of release 0.4 gets the cause of `Queued` as a plain refusal, so it may see a final refusal of a held entry. | [Fixed](../bugs/old-device-gets-final-refusal-of-queued-entry.md) for the holder's answer. |
| The client drops a `Queued` reply to a cancelled attempt, and may then miss a forwarded copy. | Reproduced against mock providers, and [fixed](../bugs/cancelled-request-hides-forwarded-entry.md). |
| After `cluster up` has accepted the loss of a moved cluster, `init` exits 4 for 15 s. | [Fixed](../bugs/cluster-up-returns-before-resumption.md). |
| After WebDAV has replaced a directory, `put` warns and skips the displaced files. | Settled by reading, and no bug. The files are unchanged locally and removed in the bucket, for which `put` is documented to list them in `skipped`. Their versions stay restorable. Storing them again [undid the replacement](../bugs/put-displaces-save-through-temporary-file.md). |
| A rename or write is repeated after an import if `BucketReplaced` follows its confirmation at once. Streamed writes of several chunks may be repeated too. | By reading. |
| A guest's error says that its profile stays on the replaced bucket until `switch`, but the next command switches. | Seen twice. |
| After `unshare` and a new `share`, a member's session shows outdated text for up to 30 s without an error. | Seen in one test. |
| The notes app's Restore turns CRLF into LF. | Seen in one test. |
| The notes app opens a new editor after each save, which could exhaust the edit table's 4,096 entries. | By reading, an evicted entry falls back to the file's versions. |
| With the ledger down and a primary paused, `--timeout 2s append` takes 6 to 12 s. | Seen in one test. |
| `init` fails at once with "a bucket needs 3 operators" if the providers' heartbeats are 5 s late. | Seen in three tests at load averages near 1,000. |
| `migrations_complete_when_a_provider_is_killed_at_each_step` fails as 32 copies on 4 cores, and one copy had six late receipts without evidence. | Each copy got a ninth of the CPU time that it needs. Not traced. |
| `all_five_nodes_are_replaced_under_load_with_a_crash_after_each_step` fails as 30 copies on 4 cores. | At least 10 copies panicked, and their logs were not kept. 8 of 8 passed with less load. |
