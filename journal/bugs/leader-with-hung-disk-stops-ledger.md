# A hung disk on the leader stops the ledger undetected

Status: open. Rank 3. Promises: L3, L6, E11.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** When reads and syncs hang on the leader's disk, transactions fail, no election starts and every `/health` stays 200.
Healthy providers are charged with outages.

**Cause.** `apply_group` blocks in a read while heartbeats and `propose_tick` continue. `Replica::has_recent_state` does not check
that applying advances, and a leader never resigns.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/leader-with-hung-disk-stops-ledger.py).
