# One old disk erases a ledger that has grown from one node

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** The restored node leads alone, and the two intact nodes join its history.

**Cause.** Its new term outranked their logs, and it restored the later configuration without any accepted loss.

**Fix.** The others ignore a log that lacks a signed configuration. The node stops leading when it learns of one, keeps its files in `corrupt-*/`, and rejoins. With an old genesis file it still answers until then. See [the design](../ledger-accepted-loss.md).

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `first_node_sets_aside_the_history_that_it_started_from_an_old_disk` and `ledger_stops_once_a_caller_proves_that_all_its_disks_are_old`.
