# A stolen device's key survives by replacing itself as a delegate

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** The device made a key a member's delegate, and that key chose another one, which kept its access.

**Cause.** The search for grants stopped at a delegate's own change.

**Fix.** A member's change keeps the grant's [recorded authors](../complete-revocation.md#the-owners-buckets).

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `no_sequence_of_policies_attributes_a_stolen_devices_grant_to_others` in `bucketlog-proof`.
