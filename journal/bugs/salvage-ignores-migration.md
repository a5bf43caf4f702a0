# A salvage asked only released providers

Status: fixed. Rank 1. Promises: X11, M10.

**Found by** an independent model-run test of export and import.

**Symptom.** Every salvage exited 4 with "it is empty", while a current primary was running.

**Cause.** That of [salvage-stale-epoch](salvage-stale-epoch.md).

**Fix.** The same.

**Failed attempts.** None.

**Cost.** The same.

**Test.** `salvage_follows_a_missed_migration_and_asks_the_primaries_of_every_former_epoch`.
