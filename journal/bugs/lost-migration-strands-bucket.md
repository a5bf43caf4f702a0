# After an accepted ledger loss, the ledger lists a moved bucket's former primaries

Status: open. Rank 3. Promises: L4, W5, M10.

**Found by** an independent model-run test of the feed's resumption.

**Symptom.** `ledger resume --accept-data-loss` gives up a finished migration or repair. A new device cannot read the bucket, and it cannot move. If the
sets overlap, appends and fresh reads can stop too. The new primaries keep their copies.

**Cause.** Nothing tells the ledger of an epoch that it has lost.

**Fix.** None has been attempted yet. The new primaries could post the seal and the first checkpoint again, but the ledger has also lost the request that authorized them.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/lost-migration-strands-bucket.py).
