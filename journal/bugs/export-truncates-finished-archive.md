# A second export can truncate the archive that the first has just finished

Status: fixed. Rank 3. Promises: X1, X5.

**Found by** two independent model-run tests of export, by reading. It was not reproduced on real processes.

**Symptom.** Two exports use one file name. The second opens `FILE.partial`, the first renames it to `FILE` and exits, and the second gets the
lock and cuts off the trailer.

**Cause.** The lock was taken on the open file, whose name was not checked again.

**Fix.** After locking, the export checks that the name still refers to that file.

**Failed attempts.** None.

**Cost.** None.

**Test.** `file_that_another_export_has_finished_is_not_locked` failed without the check.
