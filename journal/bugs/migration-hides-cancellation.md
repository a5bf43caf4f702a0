# After a migration, a cancelled receipt still counts against its leader

Status: fixed. Rank 3. Promises: E7.

**Found by** the developer of [the first fix](migration-loses-revocation-defense.md).

**Symptom.** A revocation or the quota cancels a receipt, and the bucket migrates. The honest leader gets a `lapsed_receipt` if the writer was granted
again, if over 65,536 entries follow the policy, or if the quota was freed.

**Cause.** New primaries proved only the latest policy. They have none of the checkpoints that show an earlier policy or usage.

**Fix.** The ledger decides without an answer, and that proof is removed. The verdict is `lost_proof` if the bucket has
migrated, unless nothing can have cancelled the entry. That holds for an owner's blob in a bucket that was never replaced, and whose
written bytes and the blob fit the quota.

**Failed attempts.** None.

**Cost.** A real lapse of such an entry also counts against nobody after such a migration. It never counted toward avoidance.

**Test.** `lapse_counts_against_nobody_if_a_migration_may_have_erased_the_proof_of_a_cancellation`, on the state machine.
