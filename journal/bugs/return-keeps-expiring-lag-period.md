# A provider that returned near the end of a lag period was refused what it had missed

Status: fixed. Rank 3. Promises: E14.

**Found by** an independent model-run test.

**Symptom.** A provider stopped during a lag period, and returned 2 s before its end. Its next period covered only 60 s, so its peers refused the outage's older entries, and it reported `undelivered` in over 100 buckets.

**Cause.** `record_return` kept the end of an open period. `declare_lag` had the same mistake: a period that expired during a catch-up forgot its start, and left a gap until the next declaration.

**Fix.** Under version 5 of the rules, a return starts a whole period. A declaration does so once the open one is a sixteenth old. A replaced period still covers its entries until its own end, which an outage postpones
by its length. A return during the recovery from a disk loss keeps the outage's entries available in the same way. `FinishRecovery` removes them all.

**Rejected.** Giving the new period the old one's start needs no table. But a provider that is silent for 5 s each hour could then fetch ever older entries on demand.

**Cost.** A new table, `EarlierLags`, with about 16 items for a provider at most, and a record every 225 s while a provider lags. A cheat that keeps declaring a lag can fetch the last hour's entries at all times, where
that span used to grow from a minute to an hour and start again. It extends the hour only by time that counts as its downtime.

**Tests.** `return_near_the_end_of_a_lag_period_starts_a_whole_one`, `continuing_lag_covers_the_entries_of_one_period_at_all_times`, `repeated_returns_keep_no_old_entries_available` and
`return_near_the_end_of_a_disk_recovery_keeps_the_missed_entries_available`.
