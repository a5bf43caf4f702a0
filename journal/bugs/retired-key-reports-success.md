# Commands with a retired key did nothing and reported success

Status: fixed. Rank 2. Promises: C11, P1, E17.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Scheduled renewals exited 0 while the buckets expired.

**Cause.** A retired key lists no buckets.

**Fix.** `renew`, `audit` and `rebalance` refuse it.

**Failed attempts.** None.

**Cost.** One query.

**Test.** `successor_takes_over_from_a_leaked_key_while_the_users_are_offline`.
