# After an import and a switch, a revocation removes other devices' grants

Status: fixed. Rank 4.

**Found by** an independent model-run test.

**Symptom.** A guest was revoked with a device that had granted nothing. No release had this bug.

**Cause.** The search for grants found no source of the bucket.

**Fix.** Grants have [recorded authors](../complete-revocation.md#the-owners-buckets).

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::delegated_access::grants_keep_their_granter_after_the_replaced_bucket_is_deleted`.
