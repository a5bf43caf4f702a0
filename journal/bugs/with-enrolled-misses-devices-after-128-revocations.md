# A stolen device hides a descendant by 128 revocations

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** `devices revoke --with-enrolled` exited 0, and a device that had been paired through the stolen one read a later file.

**Cause.** The ledger keeps 128 revoked devices, and the chain of `enrolled_by` ended at a dropped one.

**Fix.** A device whose ancestor is unlisted counts as a descendant, unless it was enrolled before the named device. By reading, a stolen device could also give its name to a descendant and revoke itself, so such a name is now refused as ambiguous.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `later_device_with_an_unlisted_ancestor_counts_as_a_descendant` and `name_that_a_revoked_ancestor_also_has_is_ambiguous` in `bucketlog-files`.
