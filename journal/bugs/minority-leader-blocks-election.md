# A leader without a majority prevents an election

Status: open. Rank 3. Promises: L3, W5, M11, E1.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** With one of five nodes down, the leader keeps a link to only one follower. Nothing commits during the partition,
although the three followers reach each other.

**Cause.** The leader never steps down, and `handle_append` counts its heartbeats as contact. `run_election_timer` therefore keeps
that follower's lease, and it refuses every pre-vote.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/minority-leader-blocks-election.py).
