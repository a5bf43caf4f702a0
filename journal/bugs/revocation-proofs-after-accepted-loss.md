# An accepted ledger loss still undoes a revocation in four cases

Status: fixed before a release, with the limits below. Rank 1.

**Found by** independent model-run tests of [the first fix](accepted-loss-undoes-revocation.md). In each case, the revoked device acted or read again after `ledger resume --accept-data-loss`.

| Report | Cause | Fix |
|---|---|---|
| `ledger-loss-undoes-revocation-after-provider-exit` | Only the primaries at the revocation got its record. | Each new epoch's primaries get it, and pruning keeps the latest one in their feeds. |
| `deleted-lookups-undo-revocation` | The proofs were in a cache that operators may delete, and pending ones only in memory. | They are in `revocations/`, and so are the indexes of pending ones. |
| `revoked-device-acts-before-restoration` | The ledger accepted devices' commands at once, and providers restored one bucket after another. | The leader refuses owners' transactions for 15 s of uptime. Providers submit revocations before anything else, the latest first. |
| `lost-enrollment-restores-revoked-group-key` | A proof applied only if its key was a current device, so the group key stayed. | It applies if any of its keys is not recorded as revoked, and records them. |

**Limits.** The wait is a fixed time, because the ledger cannot wait for records that it does not know of, and an untrusted provider must not be able to extend it. A device acts again while all primaries
with its proof are down. A revocation under release 0.4 has a proof only after the bucket's next migration or the owner's next revocation. Both limits have [since been removed](revoked-device-acts-while-primaries-are-down.md).

**Cost.** After an accepted loss, owners' transactions wait for 15 s. Each new epoch of an owner with a revocation appends one more record, whose proof its primaries store. That was not measured.

**Tests.** `later_primaries_without_lookups_restore_a_revocation`, `owners_wait_for_the_providers_after_an_accepted_loss` and `restored_revocation_replaces_the_group_key_of_a_device_whose_enrollment_is_lost`.
