# Equivocation and a disk loss halt buckets under generated load

Status: open. Rank 3. Promises: B18, O1.

**Found by** an independent model-run test of the providers.

**Symptom.** In a `bucketlog-bench` run with both faults, 5 or 6 of 300 buckets stay stalled after the faults end.

**Cause.** Same bug as known-equivocator-and-disk-loss-halt, where `handle_decision` probably finalizes a proposal that nobody
holds.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/known-equivocator-and-disk-loss-halt.py).
