# Compaction turned temporary read errors into permanent loss

Status: fixed. Rank 1. Promises: W2, B2.

**Found by** an independent model-run test of the store.

**Symptom.** A segment with live blobs was replaced by an empty compacted file while its reads failed.

**Cause.** As in [read-error-deletes-segment](read-error-deletes-segment.md): unreadable records counted as damaged, and
compaction dropped them.

**Fix.** Compaction abandons a segment with any unreadable record, continues with the others, and retries after 30 s. Writing
a run no longer ignores failed reads of the peaks that it must keep.

**Cost.** A segment with a permanently bad sector is not compacted until the operator copies its file.

**Test.** `compaction_keeps_a_segment_that_it_cannot_read`. Without the fix the segment is removed during the errors.
