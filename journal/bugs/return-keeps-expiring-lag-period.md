# A provider that returns near the end of a lag period is refused what it missed

Status: open. Rank 3. Found by an independent model-run test.

**Class** False blame.

**Trigger** Ordinary faults: a provider stops during an open lag period, and returns shortly before that expires. The script shortens the period to 100 s with `max_recovery_time`. By default, the earlier lag and the outage must span nearly an hour.

**Got** The catch-up gets 2 s. The provider then declares a new lag, which covers only 60 s, so its peers refuse the outage's older entries. Within 45 s it reported `undelivered` in 132 and 201 buckets, and was still reporting. By reading, each report counts in its track record and schedules its replacement.

**Expected** A return starts a whole period, as it does when none is open.

**Cause** `record_return` (bucketlog-ledger/src/state/audits/losses.rs) renews an open period's `record_index` and `since_time_ms`, but keeps its `end_uptime_ms`.

**Same mistake** `declare_lag` forgets `since_time_ms` when a period expires during a catch-up.

**Repeats** 2 of 2. The control, with the same outage and no earlier lag, passes.

**Test** None. Its reproduction has no reliable trigger yet, and did not show the bug in its latest run.
