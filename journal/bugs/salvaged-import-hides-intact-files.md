# One lost policy entry hid the files of a guest's compaction

Status: fixed. Rank 1. Promises: B11, X6.

**Found by** an independent model-run test of export and import.

**Symptom.** After a salvage and an import, the files from before a guest's `gc` were gone, although their entries were intact.

**Cause.** Only the policy entry shows that the guest may compact, and the last primary could not read it.

**Fix.** A provider also has the current policy in its bucket state. The salvage service rebuilds the entry from that and the
write ID in the damaged record, and keeps it only if its ID is that in the log. An earlier policy, or one whose write ID is
damaged, has no second copy and stays lost.

**Failed attempts.** None. Accepting a compaction when its policy is missing was rejected, because any writer could then erase
history.

**Cost.** None.

**Test.** `damaged_policy_entry_is_rebuilt_so_that_a_guests_compaction_stays_valid`, which times out with d96856e.
