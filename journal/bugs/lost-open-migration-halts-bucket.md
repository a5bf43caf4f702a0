# An accepted ledger loss during a migration's copy left the bucket sealed

Status: fixed. Rank 1. Promises: L4, M8, M9, W5.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `ledger resume --accept-data-loss` gave up the request of a migration that was still copying. Every append then exited 4, and the owner could
neither cancel nor repeat the migration.

**Cause.** The old primaries sealed after any answer of the ledger, even one without their migration. The ledger's resumption reused the lost epoch number, so
they took its record for a replay.

**Fix.** A seal needs an answer that names the same target. An unsealed primary and a joining one also accept any migration from their source epoch, whatever
its number. A replayed record can then undo no activation, and the records after it restore the state.

**Failed attempts.** None was built. Accepting a reused epoch after the seal was rejected, because it [could fork](lost-sealed-migration-stalls-bucket.md).

**Cost.** The lost migration's destinations keep their copies until another migration names them. By reading, a destination of a lost *aborted* migration
still ignores a reused number. Writes continue, and a repair's next attempt or a repeated request after `migrate --cancel` has a higher one.

**Test.** `migration_that_the_ledger_has_lost_causes_no_seal` and `migration_replaces_one_that_the_ledger_has_lost`.
