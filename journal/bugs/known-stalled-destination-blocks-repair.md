# A migration without progress blocked a repair

Status: fixed. Rank 3. Promises: M11, M12.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The bucket stayed at two copies for 24 hours.

**Cause.** Only repairs had a timeout by size.

**Fix.** While a repair is due, a requested migration has that timeout too.

**Failed attempts.** None.

**Cost.** Version 3 of the rules. A slow requested migration can then be aborted.

**Test.** `owners_migration_without_progress_gives_way_to_a_due_repair`.
