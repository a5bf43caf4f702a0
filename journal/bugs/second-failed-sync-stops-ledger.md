# A second failed sync keeps a ledger node from resuming

Status: fixed. Rank 3. Promises: L5, L3.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** With three of five nodes running, a follower's log sync fails, and another sync fails while it reopens its files. The
ledger answers 503 until an operator acts, although the disk has recovered.

**Cause.** `Node::stop_replica` clears `voter_position` if the reopened replica is not yet a voter. `find_bound` then requires a
barrier or all five nodes.

**Fix.** `voter_position` is set when the node becomes a voter, and moves to each reopened log that covers it. Only a log that
does not cover it clears it.

**Failed attempts.** None.

**Cost.** None.

**Test.** `a_node_that_fails_again_while_it_reopens_its_files_needs_no_operator`. Without the fix the ledger stays stopped.
