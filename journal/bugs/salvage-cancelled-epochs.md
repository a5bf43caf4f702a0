# Aborted migrations hid the unreleased former primaries from a salvage

Status: fixed. Rank 1. Promises: X11.

**Found by** an independent model-run test of export and import.

**Symptom.** After two cancelled migrations and a third that succeeded, only the dead new primaries were asked.

**Cause.** The search covered the two previous epoch numbers, and aborted migrations use up numbers.

**Fix.** `FORMER_EPOCH_COUNT` is gone. A salvage asks the primaries of every epoch that the ledger knows, or without it the
profile.

**Failed attempts.** None.

**Cost.** One ledger query per epoch that the profile lacks.

**Test.** `salvage_follows_a_missed_migration_and_asks_the_primaries_of_every_former_epoch`, whose only remaining copy is three
epochs old.
