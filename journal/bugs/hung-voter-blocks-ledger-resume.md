# A follower with a hung disk kept restarted ledger nodes from rejoining

Status: fixed. Rank 3. Promises: L3.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** One follower's syncs hang, and two others restart. The ledger stays stopped, and `ledger resume` times out.

**Cause.** The hung node still reported itself as a voter. The restarted nodes counted a majority, and waited for a leader that it could not elect.

**Fix.** A node whose disk has been stalled for 3 s reports that it is no voter, so the others survey all five. The rejoin model already
checks safety with that flag unset.

**Failed attempts.** None.

**Cost.** The explorer shows such a node as recovering.

**Test.** `restarted_nodes_do_not_wait_for_the_vote_of_a_follower_whose_syncs_hang`.
