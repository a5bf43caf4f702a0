# A killed `rm` could not be repeated

Status: fixed. Rank 2. Promises: F14, F19.

**Found by** an independent model-run test of the file commands.

**Symptom.** It said that the path does not exist, while its contents were stored.

**Cause.** The compaction had dropped the name.

**Fix.** If the path has summaries, the collection runs first.

**Cost.** None known.

**Test.** `repeated_deletion_finishes_an_interrupted_one`, which fails without the fix.
