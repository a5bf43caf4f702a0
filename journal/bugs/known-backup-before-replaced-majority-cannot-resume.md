# The ledger cannot resume from a log whose majority has been replaced

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** `resume --accept-data-loss` exits 1, because retired nodes do not answer.

**Cause.** Only a majority of the log's own roster could elect a leader.

**Fix.** A majority of the latest signed configuration suffices, because the acceptance appends its roster without an election. See [the design](../ledger-accepted-loss.md).

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `backup_resumes_after_a_majority_of_its_nodes_was_replaced`.
