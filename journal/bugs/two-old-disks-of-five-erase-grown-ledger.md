# Two old disks of five erase committed records

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** Three nodes of an earlier configuration resume by themselves, although they know the later one, and the two intact nodes join them.

**Cause.** The survey needed only the nodes of the highest log's rosters.

**Fix.** It waits for the nodes of the latest known configuration if no log has that. See [the design](../ledger-accepted-loss.md).

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `old_disks_wait_for_the_nodes_of_the_known_configuration`, and `consecutive_changes_*` in the model.
