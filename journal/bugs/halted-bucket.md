# Equivocation and a disk loss halt buckets under generated load

Status: fixed for this equivocator. Rank 3. Promises: B18, O1.

**Found by** an independent model-run test of the providers.

**Symptom.** In a `bucketlog-bench` run with both faults, 5 or 6 of 300 buckets stay stalled after the faults end.

**Cause.** The same faults as in [known-equivocator-and-disk-loss-halt](known-equivocator-and-disk-loss-halt.md), where the disks show a
decided proposal that nobody holds.

**Fix.** That entry has it, and the case that remains.

**Cost.** That of [known-equivocator-and-disk-loss-halt](known-equivocator-and-disk-loss-halt.md).

**Test.** The same. The run halted no bucket in two repetitions with the fix.
