# After a failed `get` of a lost nested target, `sync` removes the rest from the bucket

Status: fixed. Rank 1. Promises: F8, F12.

**Found by** an independent model-run test of the file commands.

**Symptom.** After a failed `get` of a lost nested target, `sync` removes the rest from the bucket.

**Cause.** The new directory gets a base, and its children keep those of the lost one. Shared states introduced this.

**Fix.** `get` drops the bases of the absent paths that it is asked for.

**Test.** `failed_get_of_a_lost_directory_causes_no_removal`. It has not been run without the fix.
