# An older disk image restored deleted files

Status: fixed. Rank 1. Promises: F4, F9.

**Found by** an independent model-run test of the file commands.

**Symptom.** An older disk image restored deleted files, with exit code 0.

**Cause.** Only paths with a base were checked.

**Fix.** An old version in a directory that is older than its base counts too.

**Cost.** None known.

**Test.** `older_image_of_the_directory_restores_no_deleted_file`. It has not been run without the fix.
