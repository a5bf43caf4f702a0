# In a ledger outage, one append of a new device stopped the bucket

Status: fixed. Rank 3.

**Found by** an independent model-run test. One primary had missed the enrollment, and every later append and fresh read exited 4 until the ledger returned.

**Cause.** That primary rejected the proposal although both peers had voted for it. Without the ledger, the round could neither finish nor be replaced. A missed purchase had the same effect.

**Fix.** See [unknown-ledger-state.md](../unknown-ledger-state.md).

**Cost.** [The design](../unknown-ledger-state.md#cost) lists the costs.

**Test.** `primary_without_the_latest_devices_or_limits_follows_both_peers_in_a_ledger_outage` in `bucketlog-sim/tests/simulation/migration/devices.rs`.
