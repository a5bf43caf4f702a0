# A revoked device's manager can still move a bucket

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** The account that a stolen device had made the manager moved the bucket after `devices revoke --with-enrolled`.

**Cause.** The ledger did not record the signer of a delegation. The [first fix](with-enrolled-misses-delegated-access.md) left out replaced buckets, and devices that the ledger no longer lists.

**Fix.** The ledger lists each owner's [appointments](../complete-revocation.md#managers-and-accepted-folders), and the revocation checks all of the owner's buckets against them.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::delegated_access::manager_is_removed_only_with_the_device_that_appointed_it`, and `devices::model::stolen_device`.
