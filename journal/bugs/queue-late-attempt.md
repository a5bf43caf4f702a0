# A timed-out attempt replaced newer text

Status: fixed. Rank 2. Promises: S8.

**Found by** an independent model-run test of the clients.

**Symptom.** An attempt was saved after its retry and a later edit, and took the file's name.

**Cause.** Replay recognized a repeated edit only while its version was current.

**Fix.** The edit table shows whether a commit is applied. See
[queue-retry-overwrites-revert](queue-retry-overwrites-revert.md).

**Failed attempts.** None.

**Cost.** No further cost.

**Test.** `queue::attempt_that_is_saved_after_its_successor_has_no_effect`.
