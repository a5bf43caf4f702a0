# A former primary that rejoined a bucket dropped a device's acknowledged write

Status: fixed. Rank 3.

**Found by** an independent model-run test. The write was never saved after the provider's next restart.

**Cause.** Joining clears the outdated list of devices, and the restored proposal's entry then counted as unauthorized.

**Fix.** See [unknown-ledger-state.md](../unknown-ledger-state.md).

**Cost.** [The design](../unknown-ledger-state.md#cost) lists the costs.

**Test.** `rejoining_primary_keeps_the_receipt_of_a_device` in `bucketlog-sim/tests/simulation/migration/devices.rs`.
