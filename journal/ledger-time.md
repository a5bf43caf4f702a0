# Ledger time across an outage

## Problem

Ledger time never decreases, so after a correction of fast clocks it is ahead of them for 100 times the error. Under version 3 of the rules it then stood
still in an outage, but ran while a provider was only cut off. A provider cannot tell the two apart, and had to guess from failed readings and its own clock.
One wrong guess [post-dated receipts](bugs/paused-provider-post-dates-receipts.md), and the other [backdated them](bugs/partition-backdates-receipts.md).

## Options

| Option | Outcome |
|---|---|
| A better guess at the provider | Impossible, since the observations are equal. |
| Advance ledger time by each forward difference between consecutive stamps | Rejected on paper, for two reasons. Clocks that alternate by 10 minutes add 10 minutes at each alternation, which pays out the escrow. And it does not fix the bug's script, in which the ledger restarts with corrected clocks, so the difference is negative. |
| Keep at most an hour of lead across an outage | Needs no state, but ledger time would stand still again after any larger error. Not built. |
| A clock since boot in each stamp | Exact without a reboot, but it changes the log's entries, and a new leader needs its own reading of the previous entry's time. Not built. |
| **Advance by the difference, within a budget; after a change of leader, by its absolute value** | Chosen. |

The budget is one hour, the size of a forward step that a running node already trusts. The 1% of uptime that slewing omits renews it. So ledger time is never
more than an hour ahead of the fastest clock, which `alternating_clocks_keep_ledger_time_within_the_limit_of_the_fastest_one` checks for offsets from 100 ms to a year.

A negative difference at a change of leader hides the outage's length. Too large an advance is harmless for receipts: it is recorded as downtime, and a
deadline counts only uptime. Too small an advance post-dates them. The absolute value is large enough whenever the correction is at least twice the outage.

The state fits into the stored clock's `Option` tag as a third variant, so no row changes its layout.

## Result

| Script | Before | After |
|---|---|---|
| Providers paused during the outage | No evidence in 2 of 2 runs | Evidence in 2 of 2 |
| Providers' clocks 20 minutes fast | No evidence in 2 of 2 | Evidence in 1 of 1 |
| Slow clocks in a partition of 42 s | Backdated by 42 s, with a verdict | By 0 s, with none |
| Running providers, a correction of 10 minutes | Evidence | Evidence |
| Running providers, a correction of 40 s in an outage of 40 s | Evidence | **[No evidence](bugs/clock-correction-hides-outage.md)** in 2 of 2 |

The last row is a regression, and the price of the third. It needs a correction during the outage that is smaller than twice the outage, and costs evidence
against a provider that could post-date its receipts anyway. The third row needed only a wrong clock at the provider, and gave a verdict on an honored receipt.

## Costs

- A correction across a restart puts ledger time further ahead, by at most its own size and at most an hour: 560 s in the script.
- Clocks that step back and are then corrected leave ledger time ahead by the step, up to an hour. Under version 3 they left no error.
- While ledger time is ahead, a partitioned provider's estimate gains 1% of the partition's length.
