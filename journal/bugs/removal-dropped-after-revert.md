# A queued removal was dropped after another device had edited and reverted the file

Status: fixed. Rank 2. Promises: S8.

**Found by** an independent test of the fixes of the queue.

**Symptom.** `flush_queue` reported a removal as saved and the file stayed, although it had the contents that the user
had removed.

**Cause.** Only replay checks a base, so a catalog that had the edit and lacked the revert dropped the removal. The
record that cancels the editor's earlier edits also counted as a save, after which `find_base` no longer compared
contents. An editor that had really saved did not compare them either.

**Fix.** A removal stores the contents that it removes, and applies to any version with those. Without a base, it
refreshes first. It then cancels its own ID, and removes an earlier edit that was saved just before that record. The
cancellation makes at most five attempts, and no longer spends the reserve, since it frees nothing.

**Failed attempts.** None.

**Cost.** One request for a removal that has no base in the cached catalog.

**Test.** `queue::removal_applies_after_another_device_has_edited_and_reverted_the_file`.
