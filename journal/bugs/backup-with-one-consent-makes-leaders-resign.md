# A ledger backup with one consent resumes into endless resignations

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** After `resume --accept-data-loss` from a backup that holds one consent and predates all changes, each leader resigns after 200 ms.

**Cause.** The consent stored configuration 0, while Raft took its roster from the genesis file.

**Fix.** The acceptance appends the latest configuration and its roster to the log. See [the design](../ledger-accepted-loss.md).

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `backup_with_one_consent_resumes_after_all_nodes_were_replaced`.
