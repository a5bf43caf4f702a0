# Equivocation and a disk loss halt buckets under generated load

Status: open. Rank 3. Promises: B18, O1.

**Found by** an independent model-run test of the providers.

**Symptom.** In a `bucketlog-bench` run with both faults, 5 or 6 of 300 buckets stay stalled after the faults end.

**Cause.** The same faults as in [known-equivocator-and-disk-loss-halt](known-equivocator-and-disk-loss-halt.md), where the disks show a
decided proposal that nobody holds.

**Fix.** No safe one exists. That entry has the argument, and the result of a salvage.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/known-equivocator-and-disk-loss-halt.py).
