# A salvage on a device that missed a migration dropped every later entry

Status: fixed. Rank 1. Promises: X11, X1, M10, B11.

**Found by** an independent model-run test of export and import.

**Symptom.** The archive ended at the seal of the stored epoch, with exit code 0.

**Cause.** `Copies::find` started from the profile's record, and never asked the ledger for the active epoch.

**Fix.** It asks the ledger first, and continues without it if it is unreachable.

**Failed attempts.** None.

**Cost.** Without the ledger, a salvage waits for one timeout.

**Test.** `salvage_follows_a_missed_migration_and_asks_the_primaries_of_every_former_epoch`, whose first salvage fails with
d96856e.
