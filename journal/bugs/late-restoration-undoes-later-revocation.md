# A late restoration returns to a group key that a revoked device has

Status: fixed before a release. Rank 1.

**Found by** an independent model-run test of [the restoration of revocations](accepted-loss-undoes-revocation.md).

**Symptom.** An accepted loss includes the revocation of one device, and the owner revokes a second one before the providers restore the first. The ledger's group key was then one that the second device had,
and the next enrollment made it a recipient of all later file keys.

**Cause.** `restore_revocation` installed the record's group key, even if the record gave it to a device that was revoked since.

**Fix.** Neither that key nor the current one is safe, and the ledger cannot generate one. It therefore makes the owner's own key the group key, which no device has. A client that needs the group's secret, for an enrollment
or for another user's folder, first replaces it with a revocation of no device. The sealed secrets of the replaced key stay on the ledger, so the new key's earlier secrets include them.

A flag for an exposed key would have needed a new format, and a check wherever the key is read.

The second revocation had also copied the first device into the bucket's policy, so writers kept sealing new file keys to it. [No policy now copies devices that may lack a revocation](../unconfirmed-devices.md),
which also has the cost.

**Tests.** The ledger's `late_restoration_publishes_no_group_key_that_a_revoked_device_has`, and `member_replaces_a_group_key_that_the_ledger_has_withdrawn`. `devices_wait_for_the_late_restoration_of_a_revocation` checks the policy.
