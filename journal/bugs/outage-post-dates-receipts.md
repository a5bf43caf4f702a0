# While ledger time is ahead of the clocks, a ledger outage post-dates receipts

Status: fixed. Rank 2. Promises: B6, E1, E3, E11.

**Found by** the developer of [the fix for post-dated receipts](slewed-clock-post-dates-receipts.md).

**Symptom.** The ledger's clocks were 10 minutes ahead and are corrected. The ledger is then down for 40 s. A receipt from just after that outage is
saved 38 s later, and yields no evidence.

**Cause.** While it is ahead, ledger time stands still in an outage. A provider's estimate of it kept running, until about 6 s after the outage.

**Fix.** A receipt's time is extrapolated past a failed reading only as far as the provider's own clock. Ledger time obeys the same rule: it resumes
at its last value or at the clocks, whichever is later.

**Failed attempts.** Rejected without being built:

- Advancing ledger time by each gap also adds each correction of slow clocks, which pays out escrow.
- Stopping the estimate whatever the local clock says backdates the receipts of every partitioned provider.
- Stopping it by the age of the last reading, in place of a failed one, backdates those of a provider that was paused.

**Cost.** A provider cannot tell an outage from its own partition. If its clock is behind ledger time and it gets no reading within 2 s, even
through a peer, it backdates receipts by at most that difference. Beyond 30 s, an honored receipt [can get a verdict](partition-backdates-receipts.md)
that shows no blame. A running provider notices an outage within 4 s, and can post-date a receipt by that much. The bug
[remains](paused-provider-post-dates-receipts.md) for a provider that is paused during the outage or has a fast clock.

**Later.** Version 4 of the rules [replaced this fix](../ledger-time.md) and its test.

**Test.** `outage_post_dates_no_receipt_while_ledger_time_is_ahead_of_the_clocks`. On real processes, the save after 38 s now yields evidence, and
one after 18 s yields none.
