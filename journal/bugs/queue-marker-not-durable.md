# After a power loss, a saved edit was saved again

Status: fixed. Rank 2. Promises: S8.

**Found by** an independent model-run test of the clients.

**Symptom.** The repeated edit displaced another device's later text.

**Cause.** A retry was detected by a marker file that was not synced. No marker is written now.

**Fix.** The edit table shows whether a commit is applied. See
[queue-retry-overwrites-revert](queue-retry-overwrites-revert.md).

**Failed attempts.** None.

**Cost.** No further cost.

**Test.** `queue::repeated_edit_does_not_undo_a_revert`.
