# Concurrent `gc --unfinished` blocked every later `rm`

Status: fixed. Rank 3. Promises: F19, F20, P1.

**Found by** an independent model-run test of the file commands.

**Symptom.** Each exited 4.

**Cause.** Compactions reused a closed page, which replay rejects.

**Fix.** Closed pages are stored again.

**Cost.** None known.

**Test.** `deletion_works_after_a_collection_has_closed_the_pages_of_the_last_compaction`, which fails without the fix.
