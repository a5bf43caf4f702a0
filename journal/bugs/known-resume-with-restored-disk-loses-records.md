# A plain `ledger resume` with a restored disk erases a committed transfer

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** The command exits 0, and the node that held the transfer drops it when it returns.

**Cause.** Nothing recorded how far a disk had been, or which entries were committed.

**Fix.** The command refuses if another node knows that the disk is old. Otherwise the returning node keeps its log and exits, and the runbook has the way back to its history. See [the design](../ledger-accepted-loss.md).

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `resume_refuses_a_disk_that_another_node_knows_to_be_old` and `a_node_keeps_committed_entries_that_the_leaders_*`.
