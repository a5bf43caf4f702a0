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
| A clock since boot in each stamp | Exact without a reboot, but it changes the log's entries, and a new leader needs its own reading of the previous entry's time. Rejected at first, and [built later](#measuring-an-outage). |
| **Advance by the difference, within a budget; after a change of leader, by its absolute value** | Chosen at first. It remains for a reboot of every machine. |

The budget is one hour, the size of a forward step that a running node already trusts. The 1% of uptime that slewing omits renews it. So ledger time is never
more than an hour ahead of the fastest clock, which `alternating_clocks_keep_ledger_time_within_the_limit_of_the_fastest_one` checks for offsets from 100 ms to a year.

A negative difference at a change of leader hides the outage's length. Too large an advance is harmless for receipts: it is recorded as downtime, and a
deadline counts only uptime. Too small an advance post-dates them. The absolute value is large enough whenever the correction is at least twice the outage.

The state fits into the stored clock's `Option` tag as a third variant, so no row changes its layout.

## Result of the estimate

| Script | Before | After |
|---|---|---|
| Providers paused during the outage | No evidence in 2 of 2 runs | Evidence in 2 of 2 |
| Providers' clocks 20 minutes fast | No evidence in 2 of 2 | Evidence in 1 of 1 |
| Slow clocks in a partition of 42 s | Backdated by 42 s, with a verdict | By 0 s, with none |
| Running providers, a correction of 10 minutes | Evidence | Evidence |
| Running providers, a correction of 40 s in an outage of 40 s | Evidence | **[No evidence](bugs/clock-correction-hides-outage.md)** in 2 of 2 |

The last row is a regression, and the price of the third. It needs a correction during the outage that is smaller than twice the outage, and costs evidence
against a provider that could post-date its receipts anyway. The third row needed only a wrong clock at the provider, and gave a verdict on an honored receipt.

## Costs of the estimate

- A correction across a restart puts ledger time further ahead, by at most its own size and at most an hour: 560 s in the script.
- Clocks that step back and are then corrected leave ledger time ahead by the step, up to an hour. Under version 3 they left no error.
- While ledger time is ahead, a partitioned provider's estimate gains 1% of the partition's length.

## Measuring an outage

The regression was not the estimate's only fault. [A run](../tests/known-bugs/fixed/clock-steps-with-elections.py) with 12 failures of nodes, and clocks that stepped
between 0 and 600 s ahead, left ledger time 2,979 s ahead: each step back at an election, and each step forward after it, counted as an outage.

Now each response between nodes carries the sender's boot ID and `CLOCK_BOOTTIME`, and each stamp holds the leader's current reading of every node. The state keeps the latest
readings. The time between two commands is the lower median over the machines whose boot ID is unchanged, and an outage advances ledger time by exactly that, without a budget.

| Option | Outcome |
|---|---|
| Only the leader's clock since boot | Rejected on paper. The old leader's machine is the likeliest to have rebooted, and one wrong clock would advance payments. |
| Each node keeps its offset to ledger time in a file | Rejected on paper. It is state outside the log, and a replay or a slow apply makes the offset too low. |
| Readings in a periodic command | Rejected on paper. The first command after an outage needs them, whichever it is. |
| Uptime from the measurements too | Rejected on paper. Readings of other nodes jitter, and clipping each negative difference would make uptime drift. |
| **Readings in every stamp, used only for outages** | Chosen. It costs 4 bytes per entry and 17 per node, and one more row written per command. |

- A reading whose round trip exceeds 800 ms is dropped. Otherwise a paused leader would record old responses as current, and later measure its pause twice.
- The state extrapolates the reading of a node that is down, so that node can still measure an outage in which the others reboot.
- The ledger's answer to a query for its time was the latest command's. Between an election and the first tick that is late by the whole outage, which would backdate the
  receipts of a provider with no other reading. The answer now includes a measured outage, and waits for the tick after an unmeasured one. This was found by reading. Without it, the test of three nodes read 0 ms for an outage of 10 s.
- So an answer is at most 2.3 s old, and a provider can bound ledger time from above by the time at which it asked. It no longer waits for three readings to lower its estimate.

| Script | Estimate | Measurement |
|---|---|---|
| A correction of 40 s in an outage of 40 s | No evidence | Evidence in 2 of 2 runs |
| 12 failures with steps: the lead of ledger time at the end | 2,979 s | 600 s, the fastest clock's |
| The same: the time that the escrow paid for in 125 s | 3,104 s | 724 s |
| Paused providers, fast providers, a partition and a restart in the outage | Correct | Correct in 1 run each |
| The first row, with a reboot of every machine | | [Post-dated by 35 s](bugs/reboot-with-clock-correction-hides-outage.md) |

A pause of a virtual machine can stop its clock since boot. If that happens to half of the nodes while ledger time is ahead of their system clocks, the pause is measured as
too short. The nodes cannot tell it from a forward step of their clocks. This was not run.
