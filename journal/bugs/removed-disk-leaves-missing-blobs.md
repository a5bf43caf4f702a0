# A recovery from a disk loss ended without some blobs, and the provider was slashed

Status: fixed. Rank 1. Promises: E8, O1.

**Found by** an independent model-run test of the store.

**Symptom.** A round's blobs are on one disk and its checkpoint on another. The first is removed, and the provider finishes its recovery. The next
challenge slashes and evicts it.

**Cause.** Replay applies an update whose entries lie in a gap. The log looks complete, so no catch-up copies them.

**Fix.** Before it ends a disk loss's recovery period, the provider lists the index rows that point into a gap or to a removed record, and repairs
them from its peers. Entries that no peer supplies prolong the period by at most an hour.

**Failed attempts.** Truncating the log at such an update was not built. Each later rebuild would have to tell a repaired or deleted blob from a lost
one, and the last copy of a bucket would lose its later entries.

**Cost.** The end of a recovery reads the whole index if the journal has a gap.

**Test.** `recovery_ends_only_after_blobs_whose_update_survived_are_copied`, which fails without the fix.
