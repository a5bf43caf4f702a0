# A restarted ledger node cannot rejoin while commits are slow

Status: open. Rank 3. Promises: L5, L3.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** While the running nodes' log syncs take 1.1 s, a restarted node stays a non-voter and answers 503, wrongly reporting
an election. A rolling restart cannot finish.

**Cause.** `query_peer` sends the barrier, which is a full commit, through `Peer::send_control` with a timeout of about 1 s. Each
retry proposes a new entry.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/slow-commits-block-rejoin.py).
