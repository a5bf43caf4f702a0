# An accepted ledger loss between a seal and its activation stalls the bucket

Status: open. Rank 3. Promises: M9, W5.

**Found by** the fix of [lost-open-migration-halts-bucket](lost-open-migration-halts-bucket.md).

**Symptom.** The ledger stops after a seal and before the old primaries see the activation, which is usually under 100 ms. `ledger resume --accept-data-loss` then
gives up the migration's request. No append is saved. By reading, that ends when the ledger's resumption times out after 24 hours, once for each lost epoch number.

**Cause.** The resumption reuses the lost epoch number, and a sealed primary ignores it.

**Fix.** None is safe. In one execution the lost records had no activation. In another they had one, which only the new primaries read, and those have since
saved writes. The ledger and the old primaries have the same state in both. Resuming at once would fork the second, and prevent the new primaries from
[restoring their epoch](lost-migration-strands-bucket.md). Only a signed renunciation by the destinations could tell the two apart, and the ledger no longer
knows who they are.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/lost-sealed-migration-stalls-bucket.py).
