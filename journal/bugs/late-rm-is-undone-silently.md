# A permanent rm that a partitioned bucket saved after its import was undone silently

An independent model-run test found it. A partitioned laptop ran `rm before` after `import --roll-back`. After the partition the laptop switched, the file was current again, and no warning named it.

**Cause.** `list_own_changes` walks the old catalog's versions, and the compaction of `rm` had dropped the path with its author and time.

**Fix.** The path's hash keeps the number of its removal, and the header of that deleted record keeps the writer and the time. `copy_own_deletions` removes each current path of the new bucket that such a record has removed, unless it has other contents by now.
It keeps the path's history there, which may have other devices' later versions, and the warning says to repeat `rm` for that.

**Cost.** A device with a late `rm` loads the history of both buckets before it switches. That was not measured.

**Test.** `replacement::late_writes::device_keeps_the_writes_that_a_partitioned_bucket_saved_after_its_import` now includes such an `rm`.
