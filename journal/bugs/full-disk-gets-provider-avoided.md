# One brief full disk can get a provider avoided

Status: fixed. Rank 3. Promises: E7, E9.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A provider is below `min_free_bytes` for 40 s while three buckets take writes and `account audit` runs. It gets three
`uncommitted` verdicts and is avoided for 30 days.

**Cause.** `fail_challenge` counts each `uncommitted` verdict toward avoidance, so one incident counts once per bucket.

**Fix.** `uncommitted` verdicts and `undelivered` reports in one lag period a month do not count toward avoidance. They stay in
the track record.

**Failed attempts.** None.

**Cost.** A cheating provider can delay its avoidance by one lag period, which is at most an hour. A disk that is full twice in a
month, or for over an hour, still counts.

**Test.** `uncommitted_verdicts_of_one_lag_period_a_month_lead_to_no_avoidance`.
