# A save through a temporary file removed a conflict copy without a report

Status: fixed. Rank 4. Found by an independent model-run test. It was a regression of the [substitution mark](members-read-edit-after-sync-replaces-moved-note.md).

**Symptom.** One device's version has become a conflict copy, and another device has removed the file itself. The first one replaces the file and runs `sync`, which removes the copy.

**Cause.** The mark is an edit ID, and replay removes the conflict copy of the base of each write that has one.

**Fix.** A marked write names no base if that has a conflict copy. Such a base is outdated anyway. Replay is unchanged, so that release 0.4 derives the same files.

**Limit.** A copy that another device creates between the last refresh and the record is still removed. `sync` also does that after a conflict of an unmarked write.

**Cost.** One range lookup per marked write.

**Test.** `documents::identity::substitution_keeps_the_conflict_copy_of_its_base`. It failed without the fix.
