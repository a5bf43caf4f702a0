# The first release does not refuse an upgraded profile

Status: open. Rank 4. Promises: U3.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** The first release's `append` on an upgraded profile saves the entry, then exits 3 and blames all three honest
primaries.

**Cause.** `DiskStore` moves values to `KEY.0` and `KEY.1` and deletes `KEY`, which leaves nothing that the old binary rejects. By
reading, `read_value` also ignores receipts that the old binary stores.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-ledger/old-binary-writes-with-new-profile.py).
