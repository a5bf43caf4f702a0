# Old versions silently omit files after `gc --keep 0`

Status: fixed. Rank 2. Promises: F3.

**Found by** an independent model-run test of the file commands.

**Symptom.** After a directory is renamed and `gc --keep 0` runs, `get --version` and `ls --version` of an earlier version succeed
without that directory's files.

**Cause.** `encode_history_pages` keeps only summaries of removed paths, and `Catalog::list_tree` ignores them.

**Fix.** A compaction marks where it has dropped paths, and a read of such a version reports that.

**Failed attempts.** None.

**Cost.** None measured.

**Test.** `version_that_lacks_a_dropped_path_is_reported`. It has not been run without the fix.
