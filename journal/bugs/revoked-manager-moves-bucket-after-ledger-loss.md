# A revoked manager's migration finishes after a ledger loss

Status: open. Rank 2. Found by an independent model-run test on real processes. It is a regression of [the fix for a stall](cancellation-after-ledger-loss-stalls-bucket.md), which stays because it shares its rule with the fixes for two forks.

**Symptom.** A manager's migration is open at an accepted loss, and two old primaries are down. `manager revoke` exits 0. When they return, the migration is sealed and activated.

**Cause.** The ledger defers the abort until two primaries have confirmed their restoration. They seal first, and it cannot tell that seal from one whose activation it has lost.

**Options.** An abort at the revocation, or a refused activation, would leave the bucket sealed for good. A primary could instead seal nothing until it has confirmed and the ledger has checked the migration.

**Test.** None is in the repository, and no fix was attempted.
