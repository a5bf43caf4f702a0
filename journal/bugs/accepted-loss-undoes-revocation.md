# `ledger resume --accept-data-loss` undoes the revocation of a device

Status: fixed before a release, for a revocation whose proof a provider has stored. Rank 1.

**Found by** a review of the documented limits of a revocation.

**Symptom.** After the loss, `devices` lists the revoked device again.

**Cause.** The ledger has the only copy of the device set. Providers restored activations and closures, but no revocation.

**Fix.** Each revocation appends a `RevocationRecord` for the primaries of one of the owner's buckets. They store its proof, and submit it after a loss. The ledger
applies it only if one of its keys is not revoked yet, so a replay has no effect. Devices that were enrolled since the loss are revoked too.

The existing `DeviceRecord` would have needed no new format, but it lacks the group key. The ledger would have kept the one that the revoked device has, and other
users' folders would have named a delegate whose secret is lost.

Four gaps of this fix have [their own entry](revocation-proofs-after-accepted-loss.md).

**Cost.** The ledger has a new kind of record, which providers of 0.4 [cannot read](revocation-stops-feed-of-old-providers.md). Each primary of that bucket stores its proof. That was not measured.

**Tests.** `providers_restore_a_revocation_that_an_accepted_loss_gave_up`, and the ledger's `restored_revocation_applies_only_if_the_ledger_has_lost_it`.
