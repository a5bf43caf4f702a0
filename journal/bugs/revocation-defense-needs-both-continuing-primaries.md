# A revoked guest's receipt counts against its leader if one primary is replaced and another is down

Status: fixed. Rank 3. Promises: E7.

**Found by** an independent model-run test of [the fix that caused it](migration-hides-cancellation.md).

**Symptom.** The leader misses the revocation and catches up. One peer is replaced, and the guest disputes while the other is down. The leader gets a
`lapsed_receipt`.

**Cause.** The ledger assumed that two continuing primaries both have the revocation's checkpoint. A catch-up skips it.

**Fix.** The rule applies after any migration.

**Failed attempts.** Rejected without being built: not counting the leader. Any other primary can have missed that round too.

**Cost.** That of the first fix, after every migration.

**Test.** A new case of `lapse_counts_against_nobody_if_a_migration_may_have_erased_the_proof_of_a_cancellation`.
