# A salvage from a d96856e primary counts a decided seal as a missing entry

Status: open. Rank 4. Promises: X4.

**Found by** an independent model-run test of imports.

**Symptom.** The primaries crash between the ledger's decision of a seal and its checkpoint, and one returns. `export --salvage` exits 4, and names
an entry that does not exist. Nothing is lost.

**Cause.** A regression of the fix of [pending-migration-hides-saved-round](pending-migration-hides-saved-round.md). d96856e has no `read_pending`,
so it cannot show the seal that it holds.

**Fix.** None was attempted. That fix stays, because its bug lost a saved entry.

**Test.** [An expected failure](../../tests/known-bugs/4-import/salvage-counts-held-seal-as-entry.py).
