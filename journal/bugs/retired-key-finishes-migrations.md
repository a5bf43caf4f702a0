# The migrations that a stolen key has opened finish after the takeover

Status: fixed. Rank 3. Promises: C11.

**Found by** a model-run review of `d96856e`, as a lead.

**Symptom.** A manager's key opens a migration, and its successor takes over. The bucket still moves, and the successor cannot cancel that.

**Cause.** The ledger checked the key only when the migration opened.

**Fix.** The migration's periodic check and its activation abort it if that key is retired.

**Failed attempts.** None.

**Cost.** A routine takeover also aborts open moves. `account rebalance` with the new key repeats them.

**Test.** `open_migration_of_a_retired_key_is_aborted`, on the state machine.
