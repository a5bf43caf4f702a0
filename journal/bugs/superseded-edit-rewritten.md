# A superseded edit replaced the latest text

Status: fixed. Rank 2. Promises: S8.

**Found by** an independent model-run test of the clients.

**Symptom.** A restored profile saved its old draft over the final text.

**Cause.** An edit that replay ignored for a later one was taken for the victim of a forged ID, and written again
without it.

**Fix.** The edit table shows whether a commit is applied. See
[queue-retry-overwrites-revert](queue-retry-overwrites-revert.md).

**Failed attempts.** None.

**Cost.** No further cost.

**Test.** `queue::restored_edit_does_not_replace_its_successor`.
