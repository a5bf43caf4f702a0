# A revoked device kept writing through a provider registration of its own

Status: fixed. Rank 1.

**Found by** an independent model-run test. The device's policy entries outdated those of its revocation, so `devices revoke` exited 4, and the device then deleted a blob.

**Cause.** A forwarded entry skips the check for a revocation that only the ledger has, because a peer may have issued its receipt before. Any registered provider could forward, and a registration costs nothing.

**Fix.** Only a primary of the recipient's epoch has that exemption, and the doubled queue limit. An entry from any other provider is judged like a client's, except for the grace after the paid term. Refusing all such senders would break the transfer of receipts after a move.

A former primary can therefore no longer save the entry of a device that was revoked meanwhile. Its dispute ends with the exemption `lost_proof`. One faulty primary can still help a revoked device until the log has the revocation.

**Cost.** A former primary can no longer have the entry of a revoked device saved.

**Test.** `only_a_primary_can_forward_the_entry_of_a_revoked_device` in `bucketlog-sim/tests/simulation/migration/devices.rs`.
