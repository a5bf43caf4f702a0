# Removing a directory uploaded its ignored files from other devices

Status: fixed. Rank 1. Promises: F11, F7, F4.

**Found by** an independent model-run test of the file commands.

**Symptom.** A `.env` file reached the bucket.

**Cause.** The ignore file was removed while the files that it ignored stayed.

**Fix.** It stays, with a warning, while only it ignores a local path. Conflict copies of ignore files apply too.

**Cost.** None known.

**Test.** `ignore_file_of_a_removed_directory_stays_while_it_ignores_something`, which fails without the fix.
