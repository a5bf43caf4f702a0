# A restart during the restoration of a lost change stops the ledger

Status: fixed. Rank 3.

**Found by** an independent model-run test.

**Symptom.** The ledger waits for a retired node, with all current nodes running.

**Cause.** Providers reported the change once a minute, and only to a running ledger. Until then Raft ran on a bare majority of the earlier roster.

**Fix.** Providers report it every second of an outage, so the acceptance adopts it at once. If no provider runs and no node has the current file, the window remains, and a second `resume` ends the stop. See [the design](../ledger-accepted-loss.md).

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `providers_tell_a_stopped_ledger_of_the_change_that_it_has_lost`.
