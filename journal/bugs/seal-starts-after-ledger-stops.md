# A seal can start just after the ledger has stopped

Status: open. Rank 3. Promises: M9, W5.

**Found by** an independent model-run test of the providers.

**Symptom.** A migration's copy finishes 50 ms after the last ledger node exits. The old primaries seal the bucket, and appends
exit 4 until the ledger returns.

**Cause.** `handle_ready` and `cancel_seal_without_ledger` rely on `is_ledger_live`, which stays true for 450 ms after the last
keepalive, even on a closed connection.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/seal-starts-after-ledger-stops.py).
