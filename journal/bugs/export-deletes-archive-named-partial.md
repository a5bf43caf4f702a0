# `export NAME` deleted the complete archive `NAME.partial` of a replaced bucket

Status: fixed. Rank 1. Promises: X5.

**Found by** reading the export fixes, and reproduced with the test below.

**Symptom.** The command exits 0, and the archive is gone.

**Cause.** It discarded a replaced bucket's partial file whatever that held.

**Fix.** It refuses if the file opens as an archive.

**Failed attempts.** None.

**Cost.** After a kill just before the rename, and an import, the user has to move that file. A complete `NAME.partial` of the current
bucket is still resumed.

**Test.** `export_keeps_the_complete_archive_of_a_replaced_bucket_that_is_named_like_its_partial_file` failed without the fix.
