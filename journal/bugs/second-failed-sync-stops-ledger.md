# A second failed sync keeps a ledger node from resuming

Status: open. Rank 3. Promises: L5, L3.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** With three of five nodes running, a follower's log sync fails, and another sync fails while it reopens its files. The
ledger answers 503 until an operator acts, although the disk has recovered.

**Cause.** `Node::stop_replica` clears `voter_position` if the reopened replica is not yet a voter. `find_bound` then requires a
barrier or all five nodes.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/second-failed-sync-stops-ledger.py).
