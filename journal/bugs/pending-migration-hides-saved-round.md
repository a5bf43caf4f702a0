# A pending migration hid the last saved round from `export --salvage` and `import`

Status: fixed. Rank 1. Promises: W2, X4.

**Found by** an independent model-run test of imports.

**Symptom.** The only running primary lacks one round that the ledger has decided, and the owner has requested a migration.
`export --salvage` and `import` both exited 0, and the new bucket lacked the saved entry.

**Cause.** `SavedRounds::get_min_size` took any decision during a migration for the seal, which has no entries.

**Fix.** A decision counts as the seal only if a copy returns an empty proposal with its digest.

**Failed attempts.** None.

**Cost.** If the ledger has decided a seal that no reachable primary holds, a salvage reports a missing entry that does not exist,
and needs `--allow-missing`. Nothing tells that round from one with writes.

**Test.** [A script](../../tests/known-bugs/fixed/pending-migration-hides-saved-round.py), which fails without the fix.
