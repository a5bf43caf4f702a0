# `devices revoke --with-enrolled` leaves access that the device has added

Status: fixed before a release. Rank 1.

**Found by** a review of the documented limits of a revocation. The last two cases showed while fixing the first two.

| Symptom | Cause | Fix |
|---|---|---|
| A key that the device granted before an import stays. | The importing device signs every copied policy. | An import's fence begins each grant, and the search continues in the replaced bucket. If that is deleted, unavailable or ambiguous, the grant is revoked. |
| A manager that the device appointed stays. | The ledger replaced a delegation's signer with its owner. | The ledger records the signer. The commit of an import or a switch keeps it, and a shared folder loses any delegation that differs from the vault's. |
| A key that the device made a member's delegate stays. | The search skipped delegates. | It traces them, and removes the member. |
| Nobody can replace the device's manager, not even the phrase. | The device signs the version `u32::MAX`. | A device may sign only the next version. |

[Recorded authors and appointments](../complete-revocation.md) have since replaced the first three fixes.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Tests.** `devices::delegated_access`, and the ledger's `device_cannot_use_up_the_delegation_versions`.
