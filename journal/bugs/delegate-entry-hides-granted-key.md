# A revocation keeps a stolen device's grant that is listed as a delegate

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** After `devices revoke --with-enrolled`, a key that the device had granted and listed as a member's delegate read a later file.

**Cause.** The search for the device's grants skipped delegates, and a policy's writer chooses them.

**Fix.** A member's delegate is part of its grant, which has [recorded authors](../complete-revocation.md#the-owners-buckets).

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::delegated_access::key_that_a_device_has_granted_as_a_delegate_is_revoked`, and `devices::model::stolen_device`.
