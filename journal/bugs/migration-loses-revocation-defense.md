# After a migration, a revoked writer's receipt counts against its leader

Status: fixed. Rank 3. Promises: E7.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A guest is revoked before its entry is saved, the bucket migrates, and the guest disputes. The honest leader's track record gets a `lapsed_receipt`.

**Cause.** A dismissal needs the checkpoint that ends with the policy entry. New primaries never had it, and released ones keep no entries.

**Fix.** A new primary proves the latest policy in its current checkpoint. The verdict is then `lost_proof`, which counts against nobody.

**Failed attempts.** Rejected without being built: dismissing on that proof, because a policy from before the writer's grant also excludes it.

**Cost.** The guest still gets an evidence file, which says that it shows no blame. This proof missed three cases, and
[a rule of the ledger](migration-hides-cancellation.md) has replaced it.

**Test.** `revoked_writers_dispute_after_a_migration_counts_against_nobody`.
