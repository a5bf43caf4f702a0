# A ledger node without its newest log segment could count as intact

Status: fixed. Rank 1. Promises: L4.

**Found by** a review of the fix for [a missing only segment](missing-log-segment-goes-unnoticed.md). It was reproduced on the
storage, not on a cluster.

**Symptom.** After a crash or an I/O error during a rotation, the newest segment could be removed unnoticed, with every entry in
it. Without that first fault its loss was detected.

**Cause.** A segment's seal reveals the loss of the next one. It is written after that one is created, and `SegmentWriter::open`
did not complete an interrupted rotation.

**Fix.** `SegmentWriter::open` seals every segment but the last before it acknowledges anything.

**Failed attempts.** None.

**Cost.** None.

**Test.** `a_missing_newest_segment_is_detected_after_an_interrupted_rotation`. Without the fix the storage opens.
