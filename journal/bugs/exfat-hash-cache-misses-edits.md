# The hash cache missed edits on exFAT

Status: fixed. Rank 2. Promises: F7.

**Found by** an independent model-run test of the file commands.

**Symptom.** They were never uploaded.

**Cause.** It has no change times or stable inode numbers.

**Fix.** No hash is cached on FAT, exFAT or FUSE.

**Cost.** Each pass reads all files there.

**Test.** `hashes_are_not_cached_without_change_times`, which fails without the fix.
