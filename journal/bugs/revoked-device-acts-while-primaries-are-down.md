# After an accepted loss, a revoked device acts while its primaries are down

Status: fixed. Rank 1.

**Found by** a review of the limits of [an earlier fix](revocation-proofs-after-accepted-loss.md).

**Symptom.** The ledger accepts the loss of a revocation, and no primary returns its proof within 15 s. The revoked device then transfers credits. A revocation of release 0.4 had no proof at all.

**Cause.** The ledger waited for a fixed time, and not for the primaries.

**Fix.** [It refuses an owner's devices until two of its primaries have confirmed their restoration](../unconfirmed-devices.md). The upgrade sends the records of earlier revocations.

**Same mistake.** A provider replaced its stored proof with any later record, which after a loss can lack the stored revocation. It now submits the stored proof first.

**Cost.** See the design. An owner that has lost two primaries for good after an accepted loss must revoke and enroll its devices again.

**Tests.** `devices_wait_for_the_late_restoration_of_a_revocation`, the model `no_accepted_loss_gives_a_revoked_device_authority_or_a_confirmed_group_key`,
`upgrade_sends_the_record_of_an_earlier_revocation_*` and `primary_keeps_a_revocation_that_the_ledger_has_lost`. The first two were seen to fail without the ledger's check.
