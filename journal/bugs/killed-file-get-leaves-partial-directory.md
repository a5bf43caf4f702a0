# A killed `get` of one file left its staging directory permanently

Status: fixed. Rank 4. Promises: F16.

**Found by** an independent model-run test of the file commands.

**Symptom.** Each killed attempt left a `.bucketlog-partial-*` directory beside the file.

**Cause.** Only the scan found abandoned staging directories, and it never listed a single file's parent.

**Fix.** The scan for such a `get` lists the parent.

**Cost.** One directory listing.

**Test.** `get_of_one_file_removes_the_staging_directory_of_a_killed_one` finds two entries without the fix.
