# A repeated `mv` across a shared folder's boundary fails, or nests a second copy

Status: fixed. Rank 4.

**Found by** a test that kills `mv` at random times.

**Symptom.** After a kill between the copy and the removal, `mv Trip/photos moved` made `moved/photos` too. For a file, it exited 1 with "already exists".

**Cause.** The move is one record in each of two buckets, and the repeat took the first one's result for an unrelated destination.

**Fix.** A destination in another bucket that has the source's paths, contents, modes and times counts as its copy, so the repeat only removes the source.

**Test.** `repeated_mv_out_of_a_folder_only_removes_the_source_that_it_has_copied`.
