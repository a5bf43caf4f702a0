# A lost `devices revoke unlisted` is not restored

Status: fixed before a release. Rank 3. Found by an independent model-run test.

**Symptom.** After another accepted loss, the ledger had the old group key again, and the user could not decrypt a folder that had the lost one as its delegate.

**Cause.** `restore_revocation` recognized a lost record only by its revoked keys, and this revocation has none.

**Fix.** A record with a later version and another group key is lost too. If the owner has replaced the group key since the loss, the record's key is not installed, because an unlisted device may have it.

The notice about unlisted devices also appeared for users who signed up after the loss. It now needs a first bucket from before it, or [from its next 30 days](repeated-sign-up-hides-unlisted-devices.md).

**Cost.** None.

**Tests.** `lost_revocation_of_unlisted_devices_is_restored_once` and `only_an_owner_from_before_a_loss_or_its_next_30_days_may_have_unlisted_devices`.
