# A ledger node without its only log segment counted as intact

Status: fixed. Rank 1. Promises: L4.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** After `raft/log/0` was removed on three nodes, the ledger resumed without a committed transfer.

**Cause.** `SegmentWriter::open` created a new log beside the `voter` marker of the old one.

**Fix.** A marker without a segment is corruption.

**Failed attempts.** None.

**Cost.** None.

**Test.** `voter_without_any_segment_is_corrupt`. Without the fix the storage opens.
