# `put` did not store a directory that was renamed back

Status: fixed. Rank 2. Promises: F1.

**Found by** an independent model-run test of the file commands.

**Symptom.** `put` did not store a directory that was renamed back, with exit code 0.

**Cause.** Its change times made it count as an image.

**Fix.** Another source clears the recorded times.

**Cost.** None known.

**Test.** `put_stores_an_earlier_directory_that_is_renamed_back`. It has not been run without the fix.
