# Replaced tests

A test that is changed after it failed can hide a fault. Each change below was compared with its predecessor by a
reviewer (a model) that had not written it. The verdicts come from reading the diffs; no mutation was run for them.

| Test or check | Change | Verdict |
|---|---|---|
| Ledger `*_any_four_resume` | Restarts 4 of 5 nodes, not 3 | The guarantee is weaker [by design](ledger-recovery.md). The old schedule and assertions remain in `*_any_majority_of_trusted_disks_resumes`, for power loss but not for SIGKILL. |
| Ledger `check_failing_disk`, `check_recovery` | Set `is_disk_trusted` | As strict. That is the former default. Without it three restarted nodes never resume, and the damage tests would pass without detecting anything. |
| Ledger `a_volume_rollback_*` | Uses the defaults | Stricter. It used to opt into the protection that it tested. |
| Ledger `lag_delays_only_a_non_signer_*` | 1 hour, not 10 minutes | As exact, for a more lenient rule. |
| Ledger `joining_primary_that_misses_20_challenges_*` | Eviction after 20 misses, not 1 | As exact, for a more lenient rule, and it adds a lower bound. A challenge with a deposit still evicts in 30 s, which a new test checks. |
| Ledger `market/conservation.rs` | Counts a migration's reserved capacity; more kinds of steps | Stricter. Totals are still compared exactly after each step. The original kinds are now 70% of the steps. |
| Ledger `market/accounts.rs` | A repeated transfer succeeds | As strict. The balances still show one transfer, and another request with that nonce is still refused. |
| Ledger `state.rs` | Expects agreement records; a wildcard for other records | As strict at run time. A new kind of record no longer causes a compile error. |
| Simulator `list_faulty_primaries` | Per bucket, and only while behind or abstaining | Stricter. It reads the abstention from the provider's own ballot, so a provider that abstains wrongly would be excused. |
| Simulator `restore_blobs` | Restores deleted blobs before comparing logs | As strict. Each blob that a stored log lacks must have a delete entry in the agreed history. |
| Simulator attacks `Commit`, `Support` | Add false tags and false signatures | `Commit` is a superset. `Support` keeps its old cases at half their frequency. No attack replays a genuine tag, and link secrets never change; a unit test covers what a tag binds. |
| Simulator `find_unbacked_receipt` | Exempts a provider that left the bucket | Unchanged without migrations. With them it is wider than necessary: it also exempts receipts that a provider issued after it rejoined. |
| Simulator `long_log_is_copied_from_all_sources_at_once` | Counts entries, not responses | Stricter: no entry twice, a fifth from each source, and 3 to 9 fetches in flight. |
| Simulator `empty_proposal_is_a_seal_for_every_primary` | Reaches the seal by dropping `Ready` | As strict. The assertions are unchanged. |
| Simulator `submissions_of_an_earlier_epoch_*` | Only one version was committed | It meets the requirement: the ledger refuses each old and rival submission, and its decision does not change. |
| Benchmark `check_replicas` | Compares logs without `is_deleted` | As strict. Each replica's flags are checked against the clients' deletions. Replicas may differ on a deletion whose outcome is unknown. |
| Benchmark `list_epochs` | Asks the ledger if a vote names a later epoch | As strict. Votes are checked against the ledger's epochs instead of an assumed one. |
| End-to-end `disputes.rs` | Pauses the followers, not any two primaries | The assertions are unchanged. The old setup expected a receipt within 4 s without a quorum, which nothing promises. |

## The load generator's checker

The checker's owner made these changes. Each former violation is still one, except where the row says otherwise.

| Change | Effect on strictness |
|---|---|
| `lost_write` is split into `lost_write` and `unreadable_replica`, and `broken_migration` into that and `stalled_migration`. | None. A bucket whose migration is stalled is now read back too. |
| The read-back starts again if a repair ends the epoch that it is reading. | A released primary that returns no log is no longer a violation. The new primaries are read instead. |
| Evidence is matched to a write by bucket and blob hash, not by the hash alone. | Deletions of one sequence number in two buckets no longer cause a `false_evidence`. |
| Only buckets that waited for a timeout count toward the limit that ends the read-back. | Stricter. 100 lapsed receipts used to end it. |
| The read-back takes one fresh head per bucket, which each replica must extend, instead of one per replica. Without a head, it reports `stalled_bucket` and still reads each primary. | None. Two lagging primaries used to make the third one count as a `lost_write` too, and the missing log as a `broken_migration`. |
| A provider with 100 `unreadable_replica` violations is skipped while another primary answers. | None: the run has already failed. The read-back used to end there, and now checks every bucket. |
| A bucket without a saved write, for which no primary answers, has `unreadable_replica` violations instead of `lost_write`. | None. |
| New: `missing_evidence`. | Stricter. |
| New: `--external-faults`. | A `--network` run gets the rules of `--faults`. It used to judge no verdict against the faults, and to count every lapsed receipt. |

## The end of a paid term

`an_unpaid_bucket_is_read_only_and_exportable_until_it_is_funded` expected a refusal as soon as the ledger reported the term's
end. A primary judges by its estimate of ledger time, which lags by up to the ledger's tick of 500 ms, so the test failed once
the command started 50 ms faster. It now repeats the append until it is refused, and requires the receipt of each accepted
one to be dated within the term.

## The earliest checkpoint of a deleted entry

`deletions_and_compactions_match_the_model_across_power_losses` required the first stored checkpoint of every entry, and
failed once [packs](packs.md) kept only the last one in each anchor. That is the intended change. The model now records
where anchors end. For a deleted blob or a delete entry it accepts any checkpoint from the first to the end of that one's
anchor, which answers a dispute equally. For every other entry the rule, the seeds and the workload are unchanged.

## Penalties need proof of fault

These tests required penalties that also hit an honest provider whose two peers collude. [false-blame.md](false-blame.md) gives the
new rules. Each test keeps its seed and workload.

| Test | Change |
|---|---|
| Ledger `schedule_13_*`, `schedule_14_challenged_primary_*`, `disk_loss_is_not_slashed_*` | Still require the slash. The challenge now carries the cheat's vote, or a co-signature of its current incarnation. The process test of schedule 13 is unchanged. |
| `lag_delays_only_a_non_signer_*` | Replaced by `declared_lag_delays_no_challenge`. A non-signer gets a verdict after 30 s without a slash, in place of a slash after an hour. |
| `unanswered_dispute_*`, now `corroborated_dispute_*` | Still requires the fine and the suspension, after testimony of both peers and a majority of operators. |
| `lapse_with_an_exemption_*` | It now has that testimony, so only the exemption prevents the penalty. |
| Other receipt tests | The harness has the accused respond to a dispute, which otherwise waits for lagging feeds. |
| Market conservation | Waits 500 s for the last deadlines in place of 200 s, because a dispute can be postponed by 300 s. |
| Tests of absence and of votes around a rollback | Expect `Deprioritized` in place of `Suspended`. |
| Simulator's false-blame check | Stricter: an honest provider's verdict may carry no suspension either. |
| Load generator, `suspended_after_ms` | Also counts `Deprioritized`, which is the status that absence used to report as `Suspended`. |
| Provider `schedule_14_cheat_that_fetches_on_demand_*` | **Changed after a failure.** Only one peer audited, and it holds no signature of the cheat if the other peer leads every round. Both now audit, as they do by default, and the test waits for the first verdict with a penalty. |

That last change is less strict: one auditing peer no longer suffices for the slash.
`auditor_without_a_signature_of_its_peer_still_gets_a_verdict` covers that case.

## The bound on a copy's fetches

`long_log_is_copied_from_all_sources_at_once` requires at most the window's length plus one fetches in flight. The window grew
from 8 to 16 ranges ([migration.md](migration.md)), so the bound went from 9 to 17. The test now sees 11, which the old bound
refuses. It injects no fault.
- `a_stopped_node_catches_up_from_the_archive_of_a_former_follower` replaces a test of the ledger's log retention in memory, which no
  longer exists. The node tests set `archive_bytes` to 256 KiB, so that those that need a copy of the whole state still get one.


## Review of the changes since the first check

A model that wrote none of these changes compared each diff with its predecessor.

| Change | Verdict |
|---|---|
| `scenario handoff`: bursts of 15,000 instead of 6,000, 70 ms instead of 25 ms before the boundary | Stricter. The faults and checks are unchanged, and the test still requires that every write is saved. The report's `min_in_flight_count` shows how many overlap a boundary, but no test asserts it. |
| The end of a paid term | As strict. An accepted append must be dated within the term. |
| The earliest checkpoint of a deleted entry | More lenient only for deleted and delete entries, and only within one anchor, which is what a dispute needs. |
| Penalties need proof of fault | As exact, for rules that punish less. `schedule_14_*_fetches_on_demand_*` is **weaker**: one auditing peer no longer suffices for a slash. That is a change of the guarantee. |
| The bound on a copy's fetches | As strict, for a longer window. |
| `recovery_of_busy_buckets_*`: 6 to 24 fetching buckets instead of exactly 6 | It follows the new limit, and fails without one (60). It no longer pins the smaller limit. |
| `hosts_at_the_connection_limit_leave_room_for_peers` | Stricter. It keeps both assertions of the test that it replaces. |
| `old_primaries_are_released_only_after_*` without `has_custody` | As strict. The exact custody counts remain. |

## A restarted primary's status

`audit_of_a_killed_primary_yields_evidence_*` failed once under load, because the restarted provider passed an audit before its first
heartbeat was on the ledger. It now waits until all three are `active`, which an evicted provider never is again.

## A peer's fetch beside stalled clients

`clients_that_hold_all_response_buffers_of_their_host_do_not_block_a_peer` failed once on a loaded machine: the fetch returned
without the blob. That run took over 13 s instead of 1.5 s, for an unknown reason, and a provider refuses a peer an entry that is more
than 10 s old. A pause of 15 s reproduced the failure. The peer now fetches a blob of the same size that is appended after the
windows are full. Without the peers' own pool, the test still fails.

## The log that a stopped ledger node lacks

`a_stopped_node_catches_up_from_the_archive_of_a_former_follower` required that nothing was purged, and failed on 2 cores with a
purged index of 3. A node may purge the entries that every peer has reported, and a slow start leaves time for that report. The
test now requires that no entry after the stop is purged. It still requires that the node does not copy the state.

## Review of the last changes

By the same model as the review above.

| Change | Verdict |
|---|---|
| `audit_of_a_killed_primary_*` waits for `active` | As strict. An evicted provider never becomes active. |
| A peer's fetch beside stalled clients | As strict for a blocked or failed fetch. It now retries a response without the blob, within the same 60 s. |
| `a_stopped_node_catches_up_from_the_archive_*` allows a purge up to the stop | As strict. The node has those entries, and the test still refuses a copy of the state. |
| `dead_destination_aborts_*`: 50 s instead of 15 s | As exact, for a longer wait by design. It still requires that no write waits, and a new test requires that 20 s offline aborts nothing. |

## A dead destination

`dead_destination_aborts_the_migration_while_writes_go_on` required the abort within 15 s. An owner's migration now
[waits for a restart](repair-timeouts.md#a-destination-that-restarts), so it requires the abort within 50 s, with every write saved
in each of those seconds. A new test requires that a destination which is offline for 20 s does not abort the migration.

## Review of version 2

A model that wrote none of the changes read the diffs of tests and checkers from 678d78e to 803821c, except those of the SDK's mock provider, the browser test
and `MessageCounter`. Unit tests inside source files were compared by name only. It ran nothing. No released fixture was changed or deleted.

### Weaker

| Change | Verdict |
|---|---|
| `fresh_read_skips_an_adversary_*`: 390 ms instead of 20 ms | **The limit was raised.** One connection per device makes a silent relay cost a failover. The new limit is exactly the two timeouts plus the old one. |
| `first_seeds_with_deletions_pass` allows a seed without a round | **Changed after a failure.** It needs both an adversary and a disk loss, for which no progress is promised. The seeds are the same, and the total has a new lower bound. |
| Six unit tests of the SDK's failover, timer and append stream | **Deleted with their code, without direct replacements.** The core still has rules for general overload, a stalled provider and one late append. |
| `retired_primary_queues_no_entry_after_a_restart` | A script replaces the pinned seed. Nothing shows that it fails on the original fault. |
| `revoked_device_cannot_decrypt_later_files` waits 2 s | The guarantee is weaker by design: autosave confirms its key at most that long before a write. |
| Ledger `*_by_command`, `check_recovery` | Four restarted nodes need an operator, by design. Faults and checks for loss are unchanged. Nothing detects an old disk for which the operator vouches. |
| `assert_unpenalized` | Allows counted verdicts, as the track record requires. It still forbids a slash, and now avoidance. |
| `schedule_14_*_declares_a_challenged_loss_*` | The slash now needs the adversary's vote, by design. |
| Vault `damaged_local_state_is_rebuilt` | One of its three passes damages only every third cache file. |

### As strict or stricter

| Change | Verdict |
|---|---|
| Simulator: receipts of former primaries, delete grants, successors | Stricter. An exemption is gone. |
| Simulator: locked co-signatures | As strict. One enters the history as soon as the adversary could unlock it. |
| Simulator: the real client core | Keeps the checks of saved writes, fresh reads and honest replies, and adds subscriptions. |
| Replayed and empty answers to a read | Stricter: the adversary lies in every answer, for 5 s instead of 0.5 s. |
| `follower_refuses_a_commit_*`, `three_disk_losses_*`, `fresh_read_refuses_a_continuing_*` | The same faults and properties, for the new messages. |
| Store: damage | Stricter. Only a bucket that is reported as lost may be rolled back. |
| Store: `collapsing_matches_the_model_*` syncs its recommit | Changed after a failure. The test was wrong: it took an unsynced state as durable. |
| Store: deleted logs with no dispute retention; export waits for every primary | The same assertions. |
| Fines and suspensions | Moved to rules version 1. A late save after a disk loss now yields evidence, which a new test requires. |
| Market conservation | The same checks. The earlier kinds are 92% of the steps. |
| `replaced_directory_*`, `put_keeps_versions_*` | They asserted a returning file and an overwritten version, which were faults. |
| Load generator's checker | Stricter: head reads, deliveries and avoided providers are checked too. |
| File simulation's oracle, corrected while new | Requires each surviving text, but not its path or mode. After the import of an older archive, it excuses the return of any file that only a device had. |

## Review of the changes after 89434b2

A model that wrote none of the product compared the names of all tests, and every assertion and test constant, before and after these changes, and read the
checkers' diffs. The changes that it made itself are marked, and another model checked the one that accepts more histories.

### Earlier weakenings

| Change | State |
|---|---|
| `fresh_read_skips_an_adversary_*` | Back at 20 ms, after a change to the relay. It is still 390 ms for a new device whose only connection is to the silent primary. |
| The SDK's deleted failover tests | The three whose rules remain are in the client core's `tests/failover.rs`, for reads. Under general overload, a single device still repeats one request about every 13 s, when its other latencies expire. |
| `retired_primary_keeps_no_entry_after_a_restart` | It now fails under a mutation. |
| `revoked_device_cannot_decrypt_later_files` | `revoke_key` now waits by itself. The test has an in-memory log, and still sleeps for 2 s. |
| `damaged_local_state_is_rebuilt` | The passes over all files are back. |
| File simulation's oracle | It now requires each text at its path. |

### New changes

| Change | Verdict |
|---|---|
| Checker: a write that timed out before its receipt's deadline (the reviewer's) | **Changed after a failure.** It counted as lapsed even if the receipt came 9 µs before the timeout. It is now honored only if the final log has it, and a client verified a checkpoint with it by the deadline. The fresh read that shows this can complete an open round. |
| Checker: incomplete subscriptions, and real devices' evidence (the reviewer's) | Stricter. |
| Checker: collapsed logs | Unchanged without runs. Inside a run no root remains, so clients' roots are compared with each other and with signed ones, and the run's entries are counted exactly. |
| Checker: the read-back starts again after a collapse entry | Changed after a failure. It had mixed pages of two states. No rule changed. |
| Simulator: a collapsed entry may be gone, and its receipt may lapse | Only with `--collapses`, and only if the agreed history has that run or horizon. |
| `cosignatures_of_a_fork_are_slashed_only_*` | Keeps its four cases. The **rule is more lenient**: a conflict that needs a prefix proof costs no stake, because a forged run can provoke it. |
| Ledger `replay.rs`: pruned feeds | As exact, for more pruning. A feed must keep the latest record of each kind for the provider's active epochs, in order. |
| Ledger `growth.rs` | Stricter. |
| Market harness `advance_days` | Its jumps no longer count as outages. A new test has those that do. |
| Store: damage tests flip two bits | As strict. One bit is now corrected, which has its own exhaustive test. The random one-bit test is unchanged. |
| Store `runs.rs`: a known size inside a run | Stricter. It needs the partial consistency proof. |
| `peer_timeout_follows_the_peer_*` | Exact values for a new formula, with the same limit of 400 ms. |
| Batch verification: threads and batch length | The same properties, in the module that now has the threads. |
| Vault: guests, a full bucket's collection, unconfirmed writes | Stricter: they check before any `gc`, after each deletion, and with SIGKILL. One new guest test could not fail, and was replaced. |
| `last_primary_restores_*` expects entry 5, not 3 | As exact. The import adds a policy without grants, and the next write a key. |
| `scenario faulty-primary --behavior evasive` | More tactics, and no check removed. |
| Transfer window: the latency bound | **Weaker** on the slowest link, 33 s in place of 9 s, because the window is at least 8. Tighter on the three other links. |
| File simulation: power loss, copied directories, paths and modes | Stricter. Its user now follows the advice that `sync` prints, and gets one more pass. |
| File simulation: the oracle and the model of `EXDEV` | Corrected after seeds 25559, 42695, 43749, 52509 and 82693 failed. In each the expectation was wrong. |
| `only_policy_entries_and_renewals_are_permanent` | It now seals anchors too. Its bounds are unchanged. |
| A new test of a takeover's delay | Its limit was corrected to one tick plus 20 ms before it was added. |
| A test of an overflow | It could not fail, and was replaced. |

## After d96856e

| Test | Change | Independent check |
|---|---|---|
| `last_primary_restores_*` | Exports with `--salvage`, and imports with `--roll-back` after asserting the refusal. | `--salvage`: as strict |
| Other tests that import an outdated archive | Pass `--roll-back`. | As strict, except the last row's |
| Exact sequence numbers after a grant, a first file or an import | Shifted by the new key and policy entries. | As strict |
| `archive_and_phrase_restore_*` | The data key decrypts neither entry, where it decrypted the earlier one. | **Weaker**: it no longer shows that an import replaces the key. `data_key_decrypts_nothing_*` covers the data key. Repaired below. |
| Challenges and collusion | The same verdict at the same deadline. The slash is asserted after the period for late answers, which their genesis shortens. | Follows the new rule |
| `only_uptime_counts_*`, `successor_takes_over_*`, `clients_of_one_profile_merge_their_checkpoints` | They asserted bugs, and now assert the fixes. | As strict. The last no longer stores a lower checkpoint after a higher one. |
| `schedule_14_*`, `expired_bucket_releases_*` | The first expects no eviction for a declared loss. `former_primaries_of_an_unpaid_bucket_*` replaces the second. | Follows a more lenient rule |
| `schedule_11_write_loses_the_last_of_the_quota_*` | Waits until the signer has dropped the entry, which it had assumed. | As strict |
| Store `runs.rs` | Accepts a proof of a collapsed entry only if a deleted log held its ID. | Stricter than its first change, which also exempted later entries |
| `read_synced_files` | Omits `.bucketlog-kept`. | **Narrower**: it cannot see stray files there. It lists them again (below). |
| Setups that empty a new ledger to change its genesis | Create `ledger.bootstrap`. | As strict |
| `damage_entry` of the archive tests | Damages both copies of a blob. | As strict |
| `create_buckets` of the tests of earlier imports | Writes an import's write ID. | As strict for real imports; that function has no assertion. Its buckets no longer cover a first entry with an ordinary write ID. |
| Market `check_totals` | A moved bucket reserves capacity only while its escrow pays for it. | **Weaker** at first: it took the expected reservations from the code that it checks. Repaired below. |
| `feed_has_no_gap_or_repeat_across_nodes` | Each stream starts with the last record received. The assertions are the same. | Not found weaker |
| The script of `replacing-two-nodes-stops-ledger` | It restarted one of three running nodes, which the runbook no longer says. `two_nodes_move_to_new_addresses_*` replaces it. | As strict for the new procedure, and it also requires both moved nodes to catch up. **Narrower** in its faults: it restarts none of the three running nodes, which still stops the ledger. |
| `overload_lapses_no_receipt` | Passes `--overload`, because a timeout with a quorum is now a violation elsewhere. | As strict. The option disables only the check that the same commit added. |
| `ledger_pruning` | Restarts the ledger after pruning, so that feeds are read from the pruned state. | Stricter for pruned feeds, with the same assertions. Nodes that prune and keep running are no longer read. |
| `add_collapsed_run` | Timed out once. The stored log had one collapse entry, which fits a horizon between the blobs' times that leaves fewer than the 32 entries that a collapse needs. All 100 now have one time. | The same assertions and timeout. **Narrower** workload, changed after a failure: no horizon falls inside the run, which used to happen by chance. |
| `demo_*` | Failed once on a machine whose process IDs wrap within seconds. A node now counts as running only if its command line names the test's directory. The reuse of an ID is inferred. | As strict. A new assertion shows that the predicate recognizes a running node. |
| `bucket_that_an_import_replaced_without_a_majority_*` | Failed once under load with a timeout instead of a refusal, which is what a primary gives that admits the append before its feed has the fence. It now waits for the feeds, and passes `--roll-back`. The simulator's `fence` tests cover that window. | **Narrower** |
| Market `check_totals`, later changes | Open migrations reserve nothing. `check_joining_reservations` is replaced by two checks: only primaries reserve, and no activation oversells. | Exact for paid buckets, first epochs and joining providers. Still **weaker** than at `d96856e` for an unpaid bucket in a later epoch, where it accepts either answer of `list_reserving_providers`. Repaired below. |
| `joining_provider_reserves_for_twice_*` | Expects 0 before the activation. | As exact, for the new rule. It pins one case of the gap above. |
| `interrupted_audit_resumes_*` | Accepts an inconclusive result that names a recovery. | Samples, cost and the absence of evidence are as exact. **Weaker**: it checks no exit code, even if `inconclusive` is empty. Repaired below. |
| `recovery_from_a_disk_loss_ends_*` | Its hook also drops `Forward`, so that the bucket lags even if this provider leads. | As strict. The test's body is unchanged. |
| `audit_of_a_killed_primary_*` | The two running primaries no longer pass. | Follows the new rule, and still requires exactly one evidence file. **Weaker**: it asserts only that `passed` is false, so it accepts any `reason`, also a failed read. Repaired below. |
| `file_that_is_linked_before_a_kill_*` | No longer an expected failure. It covers replacements and both devices. | Stricter, apart from the next row. |
| File simulation: `wait_for_clock_tick` | The user waits 20 ms after an interrupted link. | **Narrower**: a deletion within one tick of the kernel's clock, which change times cannot show, is never tried. |
| File simulation: power loss | Keeps hard links and change times. | As strict. The old model changed both, which a power loss does not. |
| File simulation: `Deleted` after a rollback (seed 7817) | The user removes the local file. | **Weaker**, changed after a failure. `has_rolled_back` is never reset and covers every path, so it also excuses files that have a base again. The oracle is not told of the removal, so it still detects a lost text. Repaired below. |
| File simulation: a directory with such a path (seed 16802) | `sync` returns its report in place of the error. | **Weaker**, changed after a failure. It discards any `FileError::Io` on any ancestor of that path, also without a rollback. Partly repaired below. |
| File simulation: `record_rollback` (seed 22136) | Also covers paths that no directory has. | **Weaker**, changed after a failure. It adds a concurrent removal for every path ever changed, not only those that the archive removed, so `is_valid_merge` accepts more for a path that is created again. The check of texts is unchanged. Partly repaired below. |
| `known-equivocator-and-disk-loss-halt.py` | Loads through the CLI, and salvages each halted bucket. | The same faults, and a new check of saved writes. It is less sensitive (3 to 5 halted buckets in place of 8, by its author's runs), and is now marked as a race. |
| The proxy of `slow_copies.rs` | Receive buffers of 64 KiB | As strict. No assertion or rate changed. |
| The two scripts of missing volumes | One is renamed to `unrecorded-volumes-halt.py`, and the other deleted. | The first is unchanged. **Narrower**: an epoch that begins on unrecorded volumes still halts, and has no expected failure any more. |
| Store `verify_ranges` | Split off `verify_entries`. | As strict. Every assertion remains. |
| `a_provider_whose_registration_was_lost_*` | Waits until no bucket lags before it kills a peer. | Changed after a failure. As strict within the fault model, since a recovery needs both peers. The last append still needs this provider's vote. |
| Reservations in `conservation.rs` | An open migration reserves nothing. Two checks replace `check_joining_reservations`: only primaries reserve, and no activation oversells. | As strict for the new rule: a joining provider must reserve exactly nothing. `ReservationModel` closes the gap for unpaid buckets. |
| The simulator's `--slow-links` | Starts its progress checks once the queued messages have left. | **Weaker**: the wait has no bound, so a provider that floods a link extends its own deadline. Other scenarios queue nothing, and are unchanged. The wait now has a bound (below). |
| File simulation, seeds 37700 and 69109 | At a rollback, the oracle also lists files that a killed pass has displaced. | Changed after a failure, and correct: the file is on the disk, the next pass returns it, and F10 then requires its upload. Its text also stays required. Both seeds fail without it. |
| Market `check_totals`, with `ReservationModel` | Exact for every bucket. The test derives each reservation from the documented rule, and `list_reserving_providers` is removed. | Stricter. It implies both removed assertions, and no longer asks the ledger who reserves. It still reads the term from the agreement. |
| `interrupted_audit_resumes_*`, again | Checks `passed` and the exit code, and accepts an inconclusive result only if the ledger lists a recovery period. | Stricter, which repairs the weakening above. It does not check that the recovery period overlaps the audit. |
| `audit_of_a_killed_primary_*`, again | Checks the running primaries' sample counts and exact reason. | Stricter, which repairs the weakening above. |
| Market harness `advance_days`, again | Also removes its jump from the new table of long outages. | As strict. The skipped days still count as uptime, and `add_outage` keeps both rows. |
| `archive_and_phrase_restore_*` | Also requires different key IDs before and after the import, which restores what it had lost. It failed with a key share that reuses the key. | Stricter, which repairs the weakening above. Both decryptions must still fail. |
| `successors_that_only_logs_name_*` | Deletes with `delete_unchanged_bucket`, which records no successor, like the release that it imitates. No assertion changed. | Changed after a failure. As strict: `delete_bucket` now records the successor, which would bypass the search under test. |
| `import_whose_last_entry_is_displaced_*` | A retry must refuse to leave the displacing write behind, and then runs as a rollback. The other assertions are unchanged. | Changed after a failure. Stricter for the displacing write. **Narrower**: it checks no smaller groups for a retry with the default options. Repaired below. |
| Process tests that run `join` | Pass `--owner`. `grant_and_revoke_control_*` also tries a stranger's invitation. | Stricter. The grants' options are the same, and two refusals are new. |
| `expired_write_is_searched_across_a_collapsed_run_and_appended_again` | Now `expired_write_that_may_be_collapsed_*`. It requires one [refusal](bugs/retry-restores-deleted-entry.md) before the same append. | As strict, for the new rule. The append and its read remain. |
| The mutations `vote_despite_known_decision`, `collapse_removes_too_few_entries`, `fresh_read_ignores_pending_vote` and `timeouts_ignore_the_load` | They apply and compile again, and remove the same rules. | As strict. Each disables the same condition. CI checks that they apply, but not that they compile or are detected. |
| File simulation, seed 7817 | The exemption is deleted; [the product](bugs/failed-upload-after-rollback-loses-base.md) is fixed. | Stricter, which repairs the weakening above. |
| File simulation, seed 16802 | It accepts only the documented failure of a download whose name a directory with a `Deleted` file has, and only if no other path has failed. | Stricter. The remaining exemption is one error message for a directory that has such a file. |
| File simulation, seed 22136 | It covers only a path that a user removed before the archive, and whose removal some device has not stored, so that it keeps the base. | Stricter: a subset of the paths that it exempted. It still accepts more than before that seed failed. |
| `provider_refuses_a_missing_volume_*` | Replaced by `provider_changes_its_disk_only_with_consent`. Test clusters set `accept_any_disk`, so that their disk faults run as before. | Stricter for old and superseded disks. **Weaker**: it sets `accept_any_disk` itself, so it no longer checks the default. **Narrower**: the test clusters waive the check, so their crash tests cannot see a refusal of an intact disk. The default is checked again, and some crash tests no longer waive the check (below). |
| `read_synced_files` | Lists `.bucketlog-kept` again. The tests of `sync` assert its exact files. `devices_converge_and_lose_no_edit`, which runs `gc --keep 0` at random, accepts there only whole texts that a device wrote. A first version accepted only replaced texts, and failed on a text that was discarded while a conflict renamed it. | Stricter than omitting the directory, and exact for `sync`. The random test, changed after a failure, is still **weaker** than at `d96856e`: it accepts a kept text that no collection has discarded. Its check for lost edits is unchanged. |
| The three users of `damage_large_blob` | Restart the provider first, because its cache of recent writes could hide the damage. No assertion changed. | Stricter: the provider must read the damaged bytes. No timeout changed. |
| The provider's and the ledger's test clusters | Use ports below 12,000, outside the range of local clusters. | As strict. Only addresses changed. |
| `check_overdue_challenge_after_migration` | Can collapse the deleted entries. | Stricter. The three earlier cases remain, and three are new. |
| `slow_link_seeds_that_once_failed_pass` | Adds two seeds. | Stricter |
| The simulator's `LocateReply`, the SDK's mock ledger, `MemoryLog`, `unreadable_archive.rs` | Also model a migration's target, an imported range and a failed `open`. | As strict. No assertion changed. `MemoryLog` counts a whole log with a loss marker as imported, also its later entries. |
| Tests and the fuzz target of `UnconfirmedWrite` | Set `members_at_refusal`. | As strict. The round trip covers the new field. |
| The scripts of `put-below-removed-directory-undoes-rm`, `deleted-single-file-target-returns` and `known-stranger-invitation` | Fixed. Their entries in `bugs/` name the tests that replace them, as for the next rows. | Stricter: the same triggers, with exact results. The first two use the library in place of the CLI. |
| The script of `renamed-ignore-file-uploads-ignored-files` | `ignore_file_without_a_base_*` | As strict. It has both kinds of ignore file, and no race. |
| The script of `long-put-restores-deleted-file` | `long_put_does_not_restore_*` | **Narrower**: only `rm` stores the deletion, not a second `put` of a subdirectory. Repaired below. |
| The scripts of `unrecorded-volumes-halt` and `bind-mount-hides-missing-volume` | `provider_changes_its_disk_only_with_consent` | As strict for the first, whose first step is now refused. **Weaker** for the second: it requires no refusal of a data directory that exists and is empty. Repaired below. |
| The scripts of `old-device-selects-uncommitted-import`, `device-stranded-by-earlier-import` and `sdk-import-is-forgotten` | Tests in `replacement/` | More cases, and no race. **Narrower**: they imitate the earlier releases, whose programs the scripts ran. Repaired: CI runs all three scripts again, from `fixed/`. |
| The script of `late-save-in-new-epoch-is-unmarked` | `primaries_that_join_during_a_dispute_*` | **Narrower**: it injects the answer into the ledger, so it does not show that a joining provider sends one. |
| `ledger_without_the_query_for_posted_checkpoints_permits_a_salvage` | Its proxy is now shared with other tests. The rejected requests and the assertion are the same. | As strict |
| `long_put_does_not_restore_*` | Adds the second `put`. | Stricter, which repairs the narrowing above. |
| `devices_converge_and_lose_no_edit` | Adds four seeds without `gc`, which accept no kept file. | Stricter. The first 12 seeds and their exemption are unchanged. |
| `peer_audit_finds_a_loss_*` | Adds 3,999 deleted entries and a live one. | Stricter: the same loss must be found among more entries, within the same timeout. |
| `interrupted_rewrite_has_deleted_*` | Shares its setup. | As strict |
| `provider_changes_its_disk_only_with_consent`, `run_load_with_faults`, `saved_writes_survive_sigkill_*` | After a review found them weaker: the first uses the default setting and an existing empty directory, and the others waive consent only for a lost disk. | Stricter, which repairs both weakenings of the first. Its `create_dir` fails if the refused start created `data`, like the removed assertion. It resets the start count, so the ledger's record must still cause each refusal. Still **narrower**: the provider crate's clusters and the other end-to-end tests waive consent. A schedule with one disk fault, even on a ledger node, waives it for all providers. |
| `import_whose_last_entry_is_displaced_*` | A policy displaces the entry, and the retries use the default options. The case with a write and rollbacks is a second test. | Stricter, which repairs the narrowing above. The second test is the predecessor, and both assert the same group sizes. |
| Script `old-device-selects-uncommitted-import` | Restored in `fixed/`. The old device may be refused during the fence; its write must then succeed after the repeated import. | As strict for a saved write, which must be readable in the current bucket. It accepts a refused `switch` or first `append`, and now requires the repeated import to succeed. Its trigger is still a race. |
| The simulator's `--slow-links`, again | Fails if the queued messages take longer than 16 MiB at 125,000 B/s. The longest wait in 8,000 seeds was 65 s. | Stricter: a flood can no longer extend its deadline without limit. Still **weaker** than before the wait, because progress may start up to 134 s later. |
| The mutations `lost_seal_replaces_lost_proposal`, `lost_proposal_is_not_stored` and `release_discards_receipts` | They follow [the list of lost proposals](bugs/deferred-entry-is-dropped.md). The first had survived, and now makes a lost seal clear that list. | As strict. The last two remove the same rules. The first injects its original fault, which removing the condition alone no longer causes. |
| `collapse_seeds_that_once_failed_pass`; `receipt_survives_a_restart_after_its_signer_*` | Three more seeds; the same packet filter, as a shared function. | Stricter; as strict. The six earlier seeds remain, and the filter is identical. |
| `lapse_counts_against_nobody_if_a_migration_*` | The case with two continuing primaries asserted a bug, and now expects `lost_proof`. | As exact, for a rule that exempts more. **Narrower**: that case also changed its target from `[1, 2, 3]` to `[0, 1, 3]`, so none replaces only provider 0. Only the owner's write within the quota still expects `migration`. |
| `peer_audit_finds_a_loss_*`, `providers_restore_a_deletion_*` | The first adds a live blob after the deleted ones. The second waits for the proofs of all three primaries. | The first is stricter, as above. The second has the same faults and assertion. It no longer meets, by chance, a single provider with the proofs, but `provider_repeats_a_lost_deletion_*` forces that case. As strict together. |
| `late_record_that_has_not_expired_is_rejected` | A nearly full bucket is now padded, so the test deletes the note of the pending record instead, and asserts that the record has not expired. Its earlier steps are `late_record_has_expired_in_a_nearly_full_bucket`. | Stricter. Both tests keep the assertion on the texts, and each also asserts whether the record has expired. |
| `old-device-applies-late-record.py` | Its nearly full bucket passes now. It shows the remaining case, a pack that is closed in flight. | **Narrower**: the fixed case was not moved to `fixed/`, so only an imitation of d96856e's decoder checks a nearly full bucket. The new case compares only the numbers of paths, and runs no `gc` on the old device. |
| `revoke_continues_in_a_successor_*` | Deleted in `0e8f122f`. The script `fixed/revoke-fails-beside-import.py` replaces it. | **Weaker**: the test forced the interleaving with locks, and required exit code 0 and no remaining writer. The script depends on timing, and fails only on exit code 1. It accepts a `revoke` that exits 0 and leaves the key its access, or that panics. The test is since restored unchanged, and the script also refuses that remaining access. |
| `refused_write_is_not_submitted_again_after_a_revocation` | Shares its steps with a new test, which grants after the refusal. | As strict. Its own steps and assertions are unchanged. |
| Tests and the fuzz target of `UnconfirmedWrite`, again | `members_at_refusal` is an `Option`. | As strict. `None` replaces the empty list, and the round trip keeps its key. |
| The program of `collapsed-retry-has-no-position` | Waits for the collapse on every primary. | As strict, and more sensitive: no lagging primary can hide the bug. The check is unchanged. |
| `run_scripts.py` | Also runs `fixed/`, whose scripts must exit 0. | Stricter. The rules for open bugs are unchanged, and `# Race:` excuses no failure in `fixed/`. |
| The scripts `device-stranded-by-earlier-import` and `sdk-import-is-forgotten` | Restored in `fixed/`. | As strict. Both, and the second's program, are identical to the deleted files. |
| `concurrent_switches_leave_one_writable_bucket`, and `run_with_pause` in `races.rs` | The test prints both outputs if it fails. The helper now calls `pause_command`. | As strict. The test accepts the same exit codes, and the helper delays the same calls. |
| The script `lost-history-page-undoes-rm` | Runs `gc --allow-missing` before the `sync`. A test of `losses` has the fixed case without it. | As strict together: the script's check is unchanged, and the test asserts the exact remote paths. The test uses the library and imitates the import. |
| The script `import-authorizes-copied-record` | Replaced by `replacement::copied_records`, which expects a refusal and then imports. | Stricter: the version must still be readable after an import, and the tests add a hidden key and a deleted bucket. **Narrower**: they construct the record, where the script copied the blob of a real `rm` into the bucket of a rollback. |
| The two `put_state_of_version_2` tests | Their setup removes the directory `put.v2` before it creates that file. | As strict. The fix creates that directory. The resulting state and the assertions are unchanged. |
| The script `known-two-proposals-wait-for-ledger` | Pauses the ledger for 2 s before it kills it, and is marked as a race. It showed the bug in 6 of 6 runs. With the kill alone, it now passed 4 of 6. | **Weaker**: `# Race:` lets `run_scripts.py` accept exit code 0. **Narrower**: the fault and its timing changed, so the script no longer kills a running ledger, although that still stalled a bucket in 2 of 6 runs. The load and the check are unchanged. |
| The provider crate's test cluster | Requires disk consent, as by default. A test waives it for the provider whose disk it replaces, and `provider_waits_for_disk_space_*` for a store that is created without the ledger. | Stricter, which repairs the narrowing above: a refusal of an intact disk now fails a test. `provider_waits_for_disk_space_*` runs as before, so it does not check a full disk with the default setting. |
| The script of `damaged-start-count-stops-provider` | Flips a bit that lowers the number, since the case of an unparsable count is fixed. | As strict together. The script's check is unchanged, and `directory_without_a_valid_start_count_*` requires a start without consent from an unparsable count. |
| The scripts of `snapshot-after-crash-erases-extra-disk` and `uncounted-old-directory` | Replaced by the tests that their journal files name, and by the script of `snapshot-has-latest-start-count`. | The tests have no race, and also require unchanged extra disks. **Narrower**: they restart one provider, not all three, and imitate the crash and `d96856e` by copying or deleting start counts. The test of the second bug uses the current directory and reads no entry; `volume_is_accepted_after_the_ledger_refuses_*` has an old one, but no ledger outage. The new script shows another case. |
| `copy_that_is_being_indexed_*`, `provider_without_read_pending_*` | The first now expects success beside intact primaries. Its earlier assertions run beside a copy that serves no ordinary reads, whose mock the second shares. | The first is as exact, for a more lenient rule: the setup that required a refusal now requires the complete archive. **Narrower**: it checks the refusal only against mocks. The second is as strict. |
| The end-to-end `TestCluster`, `run_load_with_faults` and the migration schedules | Require disk consent, as by default. An end-to-end test waives it for the provider whose disk it replaces or damages, and a schedule only if a provider's disk loses data. | Stricter, which repairs the narrowing above. `DiskFixture` and `saved_writes_survive_sigkill_*` keep their settings. One provider's disk fault still waives consent for all providers of a schedule, and the benchmark's other tests still waive it. |
| `first_segment_moves_to_the_emptiest_disk_*`, `old_extra_directory_is_refused_*` | The first also writes after the move. The second's old copy has no segment. | The first is stricter: it verifies one more write. The second is stricter too: the check used to exempt a copy without a segment, and the test now asserts the reason. It drops the copy with a segment, which the check no longer distinguishes. |
| The script `outage-post-dates-receipts` | Replaced by `outage_post_dates_no_receipt_*`, a unit test of `ReceiptClock`. | **Weaker**: the script required evidence from real processes. The test is exact and has no race, but records the failed reading itself. It passes if a provider never sends `LedgerTimeUnavailable`, or dates its proposals by `get_ledger_time_ms` again. |
| The script `empty-target-blocks-restore` | Replaced by `target_of_a_failed_import_is_a_candidate_*`, which adds a filled target. | **Narrower**: the test checks only `find_current_bucket_index`. The script required `init --recover`, `fund` and `import` to succeed. |
| The script `unready-provider-blocks-salvage` | Replaced by the first export of `copy_that_is_being_indexed_*`. | **Narrower**: that export has two intact primaries and a mock. The script had one intact primary, a dead one, and a real provider with a truncated log. |
| The script `failed-rollback-drops-access` | Its case passes now. It uses a sixth provider, and stops all primaries of the empty bucket, not two. | **Narrower**: the checks are unchanged, but the fixed case was not moved to `fixed/`, and the test of that fix checks neither the manager nor the grants. |
| The script `old-gc-after-lost-page-deletes-files` | Moved to `fixed/`, unchanged. | Stricter: it must exit 0. |
| The unit test in the provider's `session.rs`; the provider crate's test cluster, again | Passes `is_counted = true`; can start a fourth provider. | As strict. `true` selects the former startup, and only a new test starts that provider. |
| The mutation `receipt_has_local_time` | Matches `get_receipt_time_ms`. | As strict. It puts the same local time into the same field. |
| The scripts `outage-post-dates-receipts`, `empty-target-blocks-restore`, `unready-provider-blocks-salvage`, `snapshot-after-crash-erases-extra-disk` and `uncounted-old-directory` | Restored in `fixed/`, identical to the deleted files. That of `import-authorizes-copied-record` is not: it now ends at the import's refusal, without a verdict. | The review above asked for this repair. |
