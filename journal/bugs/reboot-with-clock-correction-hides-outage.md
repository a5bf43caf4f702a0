# A reboot of all ledger machines that sets their clocks back can post-date receipts

Status: open. Rank 2. Promises: B6, E1, E3, E11.

**Found by** the developer of [the fix for outages without a reboot](clock-correction-hides-outage.md), as the case that it leaves.

**Symptom.** The ledger's clocks are 40 s ahead. Every machine with which the ledger resumes reboots, and returns after 40 s with a correct clock. A receipt from the
outage is dated up to 40 s after ledger time, so a late save can yield no evidence. No honest provider gets a verdict from it.

**Cause.** No clock has run through the outage, so its length is estimated from the stamps. For a correction `s` and an outage `g`, receipts are post-dated by up to
`g - |g - s|`, which is positive only if `s < 2g`. The estimate from clocks that were set back is also at most an hour.

**No fix exists** without a further trusted clock. Compare two runs:

| | This run | The other |
|---|---|---|
| The ledger's machines | Off for 40 s, with clocks set back by 40 s | Reboot at once, with unchanged clocks |
| The provider | Waits for the ledger | Is cut off from it, and issues the same receipt 40 s later |

When the ledger resumes, each node has the same disk, system clock and time since boot in both runs, so it must resume at the same ledger time. Until the provider reaches the
ledger, it observes the same in both runs, so it must sign the same date. In the other run that date must be 40 s after the resumed ledger time, or the provider is
[fined for an honored receipt](partition-backdates-receipts.md). So in this run it is 40 s ahead, wherever the ledger resumes. The provider's own clock does not help, because a slow one makes the runs equal again.
The providers could report the outage's length, but they are not trusted, and they are paid for each second that they add.

The proof has one premise: a provider that cannot reach the ledger still issues receipts. If it issued none once its reading is a few seconds old, none would be post-dated. But then a late save would yield no evidence
in any outage or partition, instead of only in this one. Receipts with more fields do not help, because the provider observes the same in both runs.

**A second trigger is fixed.** While ledger time was ahead of the clocks, all estimates together added at most an hour, even if no clock had changed. So an outage of 2 hours post-dated receipts by one. That limit dates from when every election was estimated.
Under version 5 of the rules it is 3 days, which is what [a wrong clock can add anyway](wrong-clocks-after-reboot-drain-escrow.md). It cannot be dropped: clocks that alternate at each reboot would advance payments without bound. An estimate from a backward step keeps
the limit of an hour, because a hardware clock in local time would otherwise put ledger time 10 hours ahead for 40 days. `outage_of_up_to_three_days_with_a_reboot_advances_ledger_time_by_its_length_whatever_the_lead` fails without that change.

**Limited.** A provider lowers its estimate to within 3 s at its first prompt reading after the outage. It used to take three readings, which is 6 s.

**Test.** [An expected failure](../../tests/known-bugs/2-rules/reboot-with-clock-correction-hides-outage.py), which gives the node a new boot ID. Its receipt was 35 s ahead, and 2 s behind without the reboot.
