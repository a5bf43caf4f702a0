# A repeated write skipped a failed directory sync

An independent model-run test found this. It reported durability although the new names were not synced.

**Cause.** Existing copies were taken for durable ones.

**Fix.** A marker file exists from before the renames until after the sync, and a strict write that finds it syncs the
directory.

**Cost.** A strict write checks for the marker, and one that creates new copies also creates and removes it. That was not measured.

**Test.** `strict_write_completes_an_interrupted_sync_of_the_directory` in bucketlog-state checks the marker, but not the
system call.
