# `cluster up` waits for a removed ledger node

Status: fixed. Rank 4.

**Found by** an independent model-run test.

**Symptom.** It exits 1 after 120 s.

**Cause.** It waited until every node's `/health` answered 200.

**Fix.** A node that reports its retirement has the state `retired`, and nothing waits for it. A node that `ledger init --join` created still needs a manual start.

**Cost.** None.

**Test.** `local_cluster_restarts_after_the_removal_of_a_ledger_node`.
