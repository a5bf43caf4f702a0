# A crash just after a completed change leaves a ledger that needs the deleted key

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** `ledger replace --wait` reports completion, the remaining nodes are killed, and the old node is deleted. They then wait for it. With two old nodes, `resume` exits 1 too.

**Cause.** Only the next snapshot recorded that the last roster was committed, so a survey still needed the joint one.

**Fix.** A node syncs `raft/log/committed` before it publishes a roster, and its report omits the rosters before that. `resume --accept-data-loss` can also leave a joint roster without its removed nodes.

**Cost.** A ledger node makes one more sync for each roster. That was not measured.

**Test.** `restart_after_a_complete_change_needs_no_removed_node`.
