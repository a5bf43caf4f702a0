# A revoked manager's migration finishes after a ledger loss

Status: open, but `manager revoke` no longer reports success. Rank 2. Found by an independent model-run test on real processes. It is a regression of [the fix for a stall](cancellation-after-ledger-loss-stalls-bucket.md), which stays because it shares its rule with the fixes for two forks.

**Symptom.** A manager's migration is open at an accepted loss, and two old primaries are down. `manager revoke` exited 0. When they return, the migration is sealed and activated.

**Cause.** The ledger defers the abort until two primaries have confirmed their restoration. They seal first, and it cannot tell that seal from one whose activation it has lost.

**Options.** An abort at the revocation, or a refused activation, would leave the bucket sealed for good. A primary could instead seal nothing until it has confirmed and the ledger has checked the migration. That was not built: one confirmed primary and a Byzantine one could still seal, and an abort during the seal round stalls the bucket while the third is down.

**Fix of the false success.** `manager revoke`, and a `manager set` that replaces a delegation, change every bucket and then exit 1 if one of them still has an open migration after a loss.
A loss counts for 24 hours, and for as long as one of the migration's providers has not confirmed its restoration. After both, only a migration that is sealed and stalled goes unreported.
The SDK's `set_delegation` and `devices revoke` do not report it.

**Cost.** No answer of the ledger names an open migration's requester, so in that time the owner's own migration or a repair gives the same error.

**Tests.** [A script](../../tests/known-bugs/fixed/revocation-hides-open-migration.py) checks the error, and failed without the fix. [An expected failure](../../tests/known-bugs/4-rules/revoked-manager-moves-bucket-after-ledger-loss.py) shows the migration finish.
