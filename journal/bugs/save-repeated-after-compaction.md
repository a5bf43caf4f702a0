# A saved edit was written again after another device's `rm`

Status: fixed. Rank 2. Promises: S8, F19, F20.

**Found by** an independent model-run test of the clients.

**Symptom.** A permanently deleted note came back.

**Cause.** If a compaction replaced the record before its writer replayed it, the missing outcome counted as no effect.

**Fix.** The edit table shows whether a commit is applied. See
[queue-retry-overwrites-revert](queue-retry-overwrites-revert.md).

**Failed attempts.** None.

**Cost.** No further cost.

**Test.** `queue::edit_whose_record_is_compacted_before_the_reply_is_not_written_again`.
