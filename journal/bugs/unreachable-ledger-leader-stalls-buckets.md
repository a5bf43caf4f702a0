# Buckets stall when primaries reach only the ledger's followers

Status: open. Rank 3. Promises: W5, B16, R2.

**Found by** an independent model-run test of the providers.

**Symptom.** Providers are partitioned from the ledger's leader alone, and devices write through different primaries. Nothing is
saved during the partition, while all ledger nodes report healthy.

**Cause.** `is_ledger_live` reflects only the feed, which followers serve, but transactions need the leader. `is_round_reserved`
thus skips the reservation, and `select_leader` makes each primary choose itself.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/unreachable-ledger-leader-stalls-buckets.py).
