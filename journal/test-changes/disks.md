# Changed tests of the provider's startup

The start counts are gone, and a provider [waits until its disk is confirmed](../disk-confirmation.md). Tests that restarted providers without the ledger, or that
edited start counts, had to change.

| Former test | Replacement | Strictness |
|---|---|---|
| `providers_restart_and_save_without_the_ledger_and_anchor_afterwards` | `provider_with_two_witnesses_restarts_and_saves_without_the_ledger_and_anchors_afterwards` restarts one primary twice, not all three. | **Weaker**, as is the guarantee. `snapshots_of_all_primaries_wait_for_the_ledger_and_are_refused_unchanged` requires that three restarted primaries save nothing. |
| `restarted_peers_reveal_a_rollback_while_the_ledger_is_down` | `restarted_peers_reveal_a_rollback_that_the_ledger_has_not_seen`. The provider no longer serves alone without the ledger, so the ledger runs but has missed the write. `peer_reveals_a_rollback_that_the_ledger_has_not_seen_before_the_disk_changes` has the ledger down. | As strict. Only the restarted peers' stored signatures can reveal it. |
| `provider_without_witnesses_answers_no_read` | The same name. The provider is now unavailable, instead of refusing with `CatchingUp` and `NoQuorum`. | As strict. The next test has the `CatchingUp` of an unconfirmed bucket. |
| `restarted_provider_votes_only_once_both_peers_have_confirmed_its_disk` | The same name, with a fourth provider as the second witness. The third primary's restart no longer suffices, which the test now asserts. The write ends with the ledger. | Stricter about votes, and **weaker** about progress. |
| `provider_waits_for_disk_space_during_its_start_and_its_registration` | The second case fills the disk after the activation's sync, since an open port no longer means a writable store. It needs no consent. | As strict |
| `refused_snapshot_with_the_latest_start_count_leaves_the_volume_usable` | `refused_snapshot_leaves_the_volume_usable` copies no count. | As strict |
| `old_directory_is_refused_without_the_ledger_before_it_is_opened`, `snapshot_of_the_last_run_is_refused_after_a_clean_shutdown` | `old_directories_wait_for_the_ledger_and_are_refused_unchanged` compares every file after the wait and the refusal. Its case with an extra directory rolls back both directories. | The refusal now needs the ledger. A first version rolled back only `data_directory`, and the provider accepted it; `old_data_directory_is_current_if_the_extra_directory_has_every_later_segment` shows when that is correct, and the test above when it is not. |
| `volume_is_accepted_after_the_ledger_refuses_an_uncounted_copy` | Deleted. `provider_changes_its_disk_only_with_consent` has a superseded copy, and then the volume. | No count exists that a refusal could change. |
| `directory_without_a_valid_start_count_serves_only_after_the_ledger_confirms_it` | Every directory now waits. `start_counts_of_release_0_3_have_no_effect` has damaged counts. | As strict |
| `old_extra_directory_is_refused_but_an_interrupted_count_is_not` | `old_extra_directory_is_refused_unchanged_and_its_volume_stays_usable` uses a real old copy. | Stricter |
| `provider_changes_its_disk_only_with_consent` | Its last part mounts the volume while the provider waits, and now starts the ledger and the peers before it expects service. Each refusal also forbids serving. | **Weaker** about progress in that part |
| `bucket_that_the_ledger_has_replaced_confirms_no_write_when_it_returns_during_a_ledger_outage` | One primary is killed and one paused, since two restarted ones would wait for the ledger. The test also waits until the restarted one serves. | **Weaker:** the paused primary may find the fence in its socket, so only one primary certainly misses it. |
| `link_stays_open_while_a_frame_arrives` | Sends the new `Hello`. | Unchanged |
| The scripts of `snapshot-has-latest-start-count`, `missing-last-segment-halts-bucket` and `damaged-start-count-stops-provider` | Replaced by the tests that their journal files name. Each passed unchanged before it was deleted. | |
| The script of `late-mount-hides-boot-segment` | It runs the current program throughout, since nodes refuse release 0.2. | On 0.3 it now passes, because the copies have start counts. It shows the bug there if the counts are deleted, as 0.2 had none. |
| The script of `uncounted-old-directory` | Deleted, since nodes refuse release 0.2. `snapshots_of_all_primaries_wait_for_the_ledger_and_are_refused_unchanged` has the same schedule. | The first start after an upgrade is no longer a special case. |

## Independent check

A model-run check compared each replacement with the test of release 0.3. The table's ratings are correct.

- The three tests that are weaker about progress follow the narrower [guarantee](../../docs/reference/guarantees.md#fault-model). None lost an assertion about safety.
- The test of a replaced bucket is **weaker than it needs to be**. A partition of the second primary, in place of a pause, would make both miss the fence again. [It is restored](restored-strength.md#second-pass).
- No test had peers that are slow to connect, or more than one lying witness. [Both](../bugs/distant-witnesses-never-answer.md) [cases](../bugs/lying-witnesses-misdate-receipts.md) had a bug.

The check itself changed the script `restart-in-outage-misdates-receipts`. The script waited for the restarted provider to lead its only bucket, but a bucket
keeps its leader during an outage. Five of six runs of it and of two copies ended with a setup error. It now tries 24 buckets, with the same fault and limit. It shows the bug on 0.3 and passes on this tree.

A provider now [waits unless witnesses confirm its clock](../bugs/lying-witnesses-outvote-wrong-clock.md). So that script starts the ledger if the provider has not served after 30 s, except in its control, and
`witnesses_replace_the_ledger_only_if_two_confirm_the_local_clock_and_no_two_contradict_it` replaces `neither_the_local_clock_nor_one_witness_determines_ledger_time`.
Both are as strict about the time, and **weaker** about progress.

A second model-run check, which wrote none of those changes, read them:

| Change | Verdict |
|---|---|
| `restart-in-outage-misdates-receipts` tries 24 buckets | As strict: the fault and the limit of 60 s are the same. |
| The same commit gave the two scripts with lying witnesses that limit, instead of their 10 s | **Weaker**, and not recorded. One of them has a clock error of exactly 60 s. Their 10 s are restored, and all three scripts passed once. |
| The scripts start the ledger after 30 s | As strict about the time of a provider that serves within 30 s. **Weaker** about progress, as the new rule requires. All three now take their receipt after the ledger's return, so only the controls check a receipt that was issued during the outage. |
| The unit test of the witnesses' clocks, which also replaces `majority_of_witnesses_overrides_the_local_clock_unless_two_confirm_it` | Stricter about the time: no case accepts a witness's distant time. **Weaker** about progress: a wrong local clock, one wrong witness of two, or two of any number now mean a wait. No case is near the limit of 2 s, as before. |

## The journal's parity

| Test | Change |
|---|---|
| The tests of lost records: the store's `flip_bit`, `damage.rs`, `packs.rs`, `replay.rs`, `salvage.rs` and `bulk.rs`; the provider's `losses.rs`; `salvage.rs` and `deployment.rs` end to end; `unready-provider-blocks-salvage` | Each deletes the [parity](../journal-parity.md), which would repair its damage. No assertion has changed. That script also finds its update in the new encoding. |
| `scenario repair` | It has a fifth more buckets and writes, on the other providers. |
| `full-data-directory-refuses-writes` | It passed, and `data_directory_needs_min_free_bytes_only_while_no_bulk_disk_has_room` replaces it. |
