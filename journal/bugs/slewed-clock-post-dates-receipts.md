# Providers post-date their receipts while ledger time is ahead of the clocks

Status: fixed. Rank 2. Promises: B6, E1, E3, E11.

**Found by** an independent model-run test of the core's promises.

**Symptom.** After a brief forward error of most ledger clocks and an outage of 25 s, a save 42 s after its receipt counted as
honored.

**Cause.** While it is ahead, ledger time stands still in outages and otherwise runs at 99%. A provider's estimate of it moved
back by only 5 ms in 10 s.

**Fix.** The estimate is the highest of the last 3 readings, which are 2 s apart. A reading that takes over 2 s is discarded, so
an overloaded ledger does not backdate receipts.

**Failed attempts.** None.

**Cost.** Five times as many reads of the ledger's time. Receipts [can still be post-dated](outage-post-dates-receipts.md) during such an outage, and for about 6 s
after it.

**Test.** `receipts_are_not_post_dated_after_ledger_time_has_stood_still`.
