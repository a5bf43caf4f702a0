# A revocation misses a key that the device granted before an import

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** The device's guest read a later file, and deleted one.

**Cause.** The importing device signs the copied grants, so the log attributed them to it.

**Fix.** An import copies the [recorded authors](../complete-revocation.md#the-owners-buckets).

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::delegated_access::grants_keep_their_granter_across_imports_and_a_rollback`.
