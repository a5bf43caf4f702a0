# `put` of an unmounted mount point removed its files

Status: fixed. Rank 1. Promises: F8.

**Found by** an independent model-run test of the file commands.

**Symptom.** All files of the disk were removed from the bucket.

**Cause.** A nested `put` dropped the source of its ancestors, and a changed mount fell back to the same bases.

**Fix.** Sources keep their ancestors, and `put` refuses every recorded mount point that is none now.

**Cost.** That test covers the dropped source. The two mount variants were checked with the reproduction only.

**Test.** `put_removes_only_what_the_same_source_or_its_rebuild_had`, which fails without the fix.
