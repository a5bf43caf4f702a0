# A salvage from a d96856e primary counts a decided seal as a missing entry

Status: fixed. Rank 4. Promises: X4.

**Found by** an independent model-run test of imports.

**Symptom.** The primaries crash between the ledger's decision of a seal and its checkpoint, and one returns. `export --salvage` exits 4, and names
an entry that does not exist. Nothing is lost.

**Cause.** A regression of the fix of [pending-migration-hides-saved-round](pending-migration-hides-saved-round.md). d96856e has no `read_pending`,
so it cannot show the seal that it holds.

**Fix.** A client [cannot connect](../release-refusal.md) to a d96856e primary any more, and the salvage's fallback for one is deleted. After the upgrade,
the primary shows its seal through `read_pending`.

**Test.** None remains, because the bug needs a running d96856e node.
