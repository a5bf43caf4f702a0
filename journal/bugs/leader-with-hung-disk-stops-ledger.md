# A hung disk on the leader stops the ledger undetected

Status: fixed. Rank 3. Promises: L3, L6, E11.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** When reads and syncs hang on the leader's disk, transactions fail, no election starts and every `/health` stays 200.
Healthy providers are charged with outages.

**Cause.** `apply_group` blocks in a read while heartbeats and `propose_tick` continue. `Replica::has_recent_state` does not check
that applying advances, and a leader never resigns.

**Fix.** Each group of applied entries and each log sync is timed. After 1.5 s in one group the leader is not current and proposes
nothing, so uptime stops. After 3 s in either it steps down (`node/resignation.rs`), and `/health` names the disk. A node whose
apply is stalled does not campaign. The leader does not restart its replica, because closing the files would wait for the hung
call.

**Failed attempts.** None.

**Cost.** A stall of 3 s on the leader causes an election. The timeout doubles with each resignation, up to 24 s, so that slow
nodes keep a leader.

**Test.** `a_leader_whose_reads_hang_steps_down` and `a_leader_whose_syncs_hang_steps_down`. Without the fix the node leads until
the test times out.
