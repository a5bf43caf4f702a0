# Changed tests of grants and devices

| Test | Change | Why |
|---|---|---|
| `devices::delegated_access::grant_from_a_deleted_bucket_is_revoked` | It is now `grants_keep_their_granter_after_the_replaced_bucket_is_deleted`, and also asserts that an honest grant from that bucket stays. | The authors no longer depend on the replaced bucket. |
| The SDK's `policy_changes_keep_other_keys` | The expected policy has origins. | Each grant records its author. |
| The ledger's test of the device records of an owner's buckets | The record after a revocation has the group key. | Primaries need it to exempt the revocation's entry from the limits. |
| `archive::export_and_import_continue_through_a_deletion_a_crash_and_a_small_quota` | The inactive copy of a policy must have no origins, and be equal otherwise. | The importing device could not justify them. |
| `revoked_device_loses_access_with_either_the_record_or_the_policy` | A revoked device's admitted entries stay valid under a policy that still lists it. A new case shows that such a policy alone admits no key. | A receipt may be given up only for a policy that omits its writer. |

An independent model-run check read these changes. `revoked_device_loses_access_with_either_the_record_or_the_policy` is looser for one input, by the changed rule, and the others are as strict or stricter.
