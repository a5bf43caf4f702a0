# The explorer shows a wrong status for replaced, deleted and lost buckets

Status: open. Rank 2.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** A replaced bucket's page says paid and active, and a deleted one's says paid. A bucket whose primaries all lost their
disks also appears active.

**Cause.** The bucket page never reads the successor, and `render_agreement` tests `is_paid` before `is_closed`.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-ledger/explorer-misstates-bucket.py).
