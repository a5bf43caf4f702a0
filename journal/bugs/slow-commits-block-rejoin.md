# A restarted ledger node cannot rejoin while commits are slow

Status: fixed. Rank 3. Promises: L5, L3.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** While the running nodes' log syncs take 1.1 s, a restarted node stays a non-voter and answers 503, wrongly reporting
an election. A rolling restart cannot finish.

**Cause.** `query_peer` sends the barrier, which is a full commit, through `Peer::send_control` with a timeout of about 1 s. Each
retry proposes a new entry.

**Fix.** A barrier, also that of `ledger resume`, waits up to 30 s for its commit. A leader refuses it once it has stepped down.

**Failed attempts.** None.

**Cost.** A survey can wait until a leader without a majority steps down.

**Test.** `a_restarted_node_rejoins_while_each_commit_takes_over_a_second`. Without the fix the node is no voter after 120 s.
