# With two nodes down, the leader's fast clock set ledger time

Status: fixed. Rank 2. Promises: L8.

**Found by** an independent model-run test of the ledger.

**Symptom.** Ledger time was 20 s ahead after 40 s, although both running followers had correct clocks.

**Cause.** Readings never expired, and were extrapolated with the leader's own clock. Each stopped node was one more vote for
that clock.

**Fix.** A reading counts for 3 s. If fewer than a majority are that recent, the latest older ones complete it without
extrapolation.

**Cost.** For 3 s after a node stops, its reading still advances at the leader's rate.

**Test.** `stopped_nodes_do_not_support_a_fast_clock`.
