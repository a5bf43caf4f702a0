# After a `get` of one file into an older image, `sync` removes the other newer files

Status: fixed. Rank 1. Promises: F8, F9.

**Found by** an independent model-run test of the file commands.

**Symptom.** After a `get` of one file into an older image, `sync` removes the other newer files.

**Cause.** The download sets the change time that was the only evidence.

**Fix.** `get` records that the directory was replaced before it writes there.

**Test.** `get_of_one_file_into_an_older_image_causes_no_removal`. It has not been run without the fix.
