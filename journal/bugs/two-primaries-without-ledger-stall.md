# Buckets stall when only one primary reaches the ledger

Status: open. Rank 3. Promises: W5, R2, B16.

**Found by** an independent model-run test of the providers.

**Symptom.** Two primaries are cut off from the ledger, and devices write through different primaries. Writes and fresh reads stop
until the partition ends.

**Cause.** In `handle_reserve` and `is_round_reserved`, the primary with a live ledger ignores the reservation that it granted,
and proposes too. Only it learns the ledger's decision, which it cannot relay.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/two-primaries-without-ledger-stall.py).
