# A leader without a majority prevents an election

Status: fixed. Rank 3. Promises: L3, W5, M11, E1.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** With one of five nodes down, the leader keeps a link to only one follower. Nothing commits during the partition,
although the three followers reach each other.

**Cause.** The leader never steps down, and `handle_append` counts its heartbeats as contact. `run_election_timer` therefore keeps
that follower's lease, and it refuses every pre-vote.

**Fix.** A leader that no majority has answered for 3 s steps down. openraft has no call for that, so it takes the highest vote of
its term, which names no node. The rules for rejoining are unchanged.

**Failed attempts.** The first version took the lowest vote of the next term, which names node 0. By openraft's source, a stale
leader at index 0 that learned of that vote would not become a follower. That was not reproduced.

**Cost.** A stall of 3 s on the leader causes an election. The timeout doubles with each resignation, up to 24 s, so that slow
nodes keep a leader.

**Test.** `a_leader_without_a_majority_lets_three_connected_voters_elect_another`. Without the fix the node leads until the test
times out.
