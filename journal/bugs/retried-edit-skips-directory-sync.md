# A repeated write skipped a failed directory sync

An independent model-run test found this. It reported durability although the new names were not synced.

**Cause.** Existing copies were taken for durable ones.

**Fix.** A marker file exists from before the renames until after the sync, and a strict write that finds it syncs the
directory.

**Test.** `strict_write_completes_an_interrupted_sync_of_the_directory` in bucketlog-state checks the marker, but not the
system call.
