# Joining primaries made a former primary drop a device's acknowledged write

Status: fixed. Rank 3.

**Found by** an independent model-run test. The write was never saved, and its dispute gave evidence against the honest former primary.

**Cause.** Two joining primaries without the list of devices answered its forwarded entry with `Resolved`.

**Fix.** See [unknown-ledger-state.md](../unknown-ledger-state.md).

**Cost.** [The design](../unknown-ledger-state.md#cost) lists the costs.

**Test.** `joining_primaries_neither_refuse_a_device_nor_cancel_its_receipt` in `bucketlog-sim/tests/simulation/migration/devices.rs`.
