# A device whose enrollment the ledger has lost cannot be revoked

Status: fixed, except that the device is not listed by its name. Rank 2. Found by an independent model-run test.

**Symptom.** After an accepted loss, `devices` omitted the device, and `devices revoke` said that no device has its name. The device still read, wrote and deleted.

**Cause.** The primaries keep the ledger's last record of the devices, and the device keeps the group key. Only a revocation replaces both, and that needed a listed device.

**Fix.** The ledger records whether an owner has replaced its group key since the latest loss. Until then, `devices` and an unknown name say that the list may be incomplete. `devices revoke unlisted` replaces the key for
the listed devices, and finishes like any revocation. With `--with-enrolled`, it removes each grant of an unlisted author.

| Option, rejected on paper | Reason |
|---|---|
| Providers store a proof of each enrollment | A signed head and three files for every sign-up. The record has neither the name nor the sealed secret. |
| The ledger repeats every bucket's devices after a loss | Primaries would refuse the device, but it would keep the file keys, and nothing could replace those. |
| An unknown name revokes the unlisted devices | A mistyped name would report success while the stolen device stays. |

**Limit.** The bindings accept the name, but their list of devices has no such notice.

**Cost.** One ledger query in `devices`, and one row for each owner that revokes after a loss.

**Test.** `device_whose_enrollment_is_lost_can_be_revoked`.
