# A second bucket erased the bases of the first

Status: fixed. Rank 2. Promises: F4, F7.

**Found by** an independent model-run test of the file commands.

**Symptom.** The next `sync` reverted edits.

**Cause.** One state file served all logs.

**Fix.** Each network and bucket has its own file, which starts as a copy of the last used one.

**Cost.** Sync state format 3.

**Test.** `second_bucket_has_its_own_bases`. It has not been run without the fix.
