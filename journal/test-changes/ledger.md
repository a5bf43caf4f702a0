# Changed tests of the ledger's clock and outages

| Former test | Replacement | Strictness |
|---|---|---|
| `writes_are_saved_with_the_whole_ledger_down` killed the ledger 500 ms into its load, and required every write. | The same name kills it 2 s before an equal load, and requires all 1,500 writes without it. `writes_are_saved_if_the_whole_ledger_fails_under_load_and_returns` keeps the former load and kill, and starts the ledger 15 s after the load. It requires every write, no lapsed receipt, and that most writes did not wait. | As strict as the guarantee. **Weaker** than the former test in one case: a bucket may wait for the ledger if that failed under load. |
| `writes_are_saved_after_a_takeover_with_the_whole_ledger_down` had the same kill. | The ledger is killed 2 s before the load. The pause has the same length and time within the load. | The same. It was not seen to fail, but had the same first 500 ms. |
| `outage_post_dates_no_receipt_while_ledger_time_is_ahead_of_the_clocks` | `outage_advances_ledger_time_by_its_length_whatever_the_lead` and `outage_in_which_the_clocks_are_set_back_advances_ledger_time_by_at_least_its_length`. [The ledger now has this duty](../ledger-time.md). | **Weaker** in [one case](../bugs/reboot-with-clock-correction-hides-outage.md), and stricter for paused providers and fast clocks. The script `outage-post-dates-receipts` passes unchanged. |
| `neither_a_partition_with_a_correct_or_fast_clock_nor_a_pause_misdates_a_receipt` | `time_without_a_reading_misdates_no_receipt_whatever_the_local_clock` | Stricter: it includes a slow clock in a partition. |
| The script `paused-provider-post-dates-receipts` | Its body moved to `harness/clocks.py`. | Unchanged |
| `outage_advances_ledger_time_by_its_length_whatever_the_lead` and `uptime_renews_the_limit_on_outages` had unmeasured outages without a change of leader. | Such an outage is now measured, and an unmeasured one follows a change of leader. Their assertions are unchanged. | The same. Only a reboot leaves an outage unmeasured, and it always causes an election. |
| The mutations `receipt_has_local_time` and `horizon_is_premature` | They match the new source. | Unchanged |

## Why the outage test was wrong

[The guarantee](../../docs/reference/guarantees.md#writes) says that a round which got two proposals as the ledger failed
[waits for the ledger](../bugs/known-two-proposals-wait-for-ledger.md). The test forbade that, so it failed whenever the machine was slow enough to cause one.

| Test | Copies on two cores | Failed runs |
|---|---|---|
| Former | 6 | 0 of 90 |
| Former | 14 | 4 of 84 |
| Former, with a build that logs each proposal | 14 | 3 of 98 |
| Ledger killed before the load | 14 | 0 of 84 |
| Each of the other two replacements | 14 | 0 of 28 |

The three logged failures had six stalled buckets. In each, round 1 had two proposals, 79 to 500 ms apart, and both proposers still counted the ledger as live.
In five, each proposer had selected itself as the leader, and in one a follower took over. None was made during a hand-off or after the outage was noticed.

A reservation before such proposals would not remove the case. While the ledger is live, its wait must be bounded, or one paused primary would stop its buckets, and
a starved primary outlasts any bound. Only [numbered attempts](../ledger-outage.md) end the stall. They were not built, so the bug stays open, with its script.

## Independent check

A model-run check compared the process tests and the clock tests with their predecessors.

- The former outage test did contradict the guarantee, and the two tests that kill the ledger before the load are as strict for that schedule.
- `writes_are_saved_if_the_whole_ledger_fails_under_load_and_returns` is **weaker than the guarantee**. It passes if just under half of the writes wait for the ledger, for any cause,
  whereas only rounds with two proposals may wait. The logged failures had six stalled buckets in three runs of 40 buckets each, so a bound on the number of stalled buckets could be much tighter.
- The clock tests' ratings are correct.

A second model-run check read the two clock tests that gained a change of leader. Their expected values are unchanged, and they are **as strict** for every outage of a running ledger.
`outage_advances_ledger_time_by_its_length_whatever_the_lead` has three cases instead of two. Neither still covers an unmeasured gap without a change of leader, which now adds nothing to a leading ledger time.
That case needs a leader that keeps its term across its own reboot, because a leader always has its own reading.

## A stricter test of an outage under load

`writes_are_saved_if_the_whole_ledger_fails_under_load_and_returns` keeps its load, faults and assertions, and now also reads the history. In each bucket with a write that ended after the ledger's restart,
the first such write must have started at most 450 ms after the logged kill. From then on a primary reserves each round, so a later write cannot be in two proposals. A second model read this change, which only adds assertions.

| Runs | Result |
|---|---|
| 4 on 32 shared cores | All passed, and no bucket waited. |
| 140, as 14 copies per two cores | All passed. In one, one bucket waited, from a write that started 458 ms before the kill. |
| 1 with a primary also killed at 4 s, so that the last fifth of the writes needs the ledger | The former assertions passed, and the new one failed. |

It remains **weaker than the guarantee** in one case. The history shows no proposals, so a bucket that stalls for another cause before those 450 ms have passed is accepted, unless half of all writes wait.
A limit on the number of such buckets was not added, because the guarantee has none and a starved machine could exceed it.

## The limit on open repairs is reached later

`limit_on_open_repairs_grows_with_the_providers_that_hold_buckets` finishes no repair, and waited 4.9 s for 1,296 to open. Since [unfinished repairs slow the next ones](../repair-pacing.md),
that takes 16.4 s. The test now waits 20 s and sends heartbeats, with the same assertion. The rate that it implied is asserted exactly by `repairs_open_more_slowly_while_earlier_ones_are_unfinished`.
