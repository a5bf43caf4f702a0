# One brief full disk can get a provider avoided

Status: open. Rank 3. Promises: E7, E9.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A provider is below `min_free_bytes` for 40 s while three buckets take writes and `account audit` runs. It gets three
`uncommitted` verdicts and is avoided for 30 days.

**Cause.** `fail_challenge` counts each `uncommitted` verdict toward avoidance, so one incident counts once per bucket.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/full-disk-gets-provider-avoided.py).
