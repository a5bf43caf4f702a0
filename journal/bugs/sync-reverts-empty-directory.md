# `sync` removed a restored empty directory, and restored a deleted one

Status: fixed. Rank 2. Promises: F4.

**Found by** a model-run test, and reproduced in the simulation.

**Symptom.** `sync` removed an empty directory that `get --version` had restored. It also created a deleted directory again if the bucket had an ignored file
in it, such as an editor's backup that `put` had stored.

**Cause.** [The fix for files](sync-removes-undeleted-file.md) left directories out. In the second case the plan counted the ignored file as a remote child,
which keeps its parent on both sides.

**Fix.** `get --version` marks directories too, and items that it found in place without a base. A deleted directory whose remote children are all ignored
stays in the bucket, and is not downloaded. It keeps its base, so it is removed once those children are.

**Failed attempts.** Rejected in design: removing the ignored files with their directory. No command removes an ignored path.

**Cost.** Other devices keep the directory.

**Test.** The simulation's `restored_empty_directory_is_stored` and `deleted_directory_does_not_return_for_an_ignored_file`, which failed without the fix.
