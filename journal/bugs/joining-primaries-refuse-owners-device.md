# Joining primaries refused the owner's device as unauthorized

Status: fixed. Rank 2.

**Found by** an independent model-run test. Two new primaries learned of an activation over 1 s late, and `append` exited 1.

**Cause.** The ledger sends the owner's devices only after the activation, and a primary took their absence for a denial.

**Fix.** See [unknown-ledger-state.md](../unknown-ledger-state.md).

**Cost.** [The design](../unknown-ledger-state.md#cost) lists the costs.

**Test.** `joining_primaries_neither_refuse_a_device_nor_cancel_its_receipt` in `bucketlog-sim/tests/simulation/migration/devices.rs`, and `refusal_of_an_unknown_reader_is_not_final_without_the_ledger` for reads.
