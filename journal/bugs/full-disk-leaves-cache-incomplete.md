# After a briefly full disk, no note opened offline although `cache_documents` had succeeded

Status: fixed. Rank 3. Promises: R1.

**Found by** an independent model-run test of the clients.

**Symptom.** The next start without a network failed for every note.

**Cause.** A failed write of a record to the cache was only logged, and the index advanced. `cache_documents` checked
only packs.

**Fix.** It also checks the entries that a start loads, downloads the missing ones, and stores the index.

**Failed attempts.** None.

**Cost.** `cache_documents` reads those entries from the cache twice.

**Test.** `queue::record_that_could_not_be_cached_is_cached_with_the_documents`.
