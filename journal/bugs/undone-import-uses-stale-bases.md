# After an import is undone, a device without edits reverts an edit and undoes `rm`

Status: fixed. Rank 1. Promises: F4, F7, F19, X10.

**Found by** an independent model-run test of the clients.

**Symptom.** A device synchronizes with an imported bucket, and after `switch --bucket-index 0` with the original again. It uploads what it
had only downloaded: an old text takes the name from a later edit, and a file that `rm` had deleted before a rollback returns.

**Cause.** Each log has its own bases, and those of the original knew nothing of the downloads.

**Fix.** A base records that it was downloaded. On a return to a log, each such base of the last used one is noted. If the file is
unchanged, it gets the equal version of this log as its base. Without one, it is stored as after a rollback, and gives the name to a later
edit.

**Failed attempts.** Rejected by reading: always starting from the last used bases, which is bases-shared-between-buckets; and taking
uploaded bases too, which reverts a version that the user has restored and first stored in a second bucket.

**Cost.** A flag and an update in version 3 of the sync state. Each change of log rewrites the state.

**Test.** The tests of `switches`.
