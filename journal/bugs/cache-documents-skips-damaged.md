# `cache_documents` succeeded without caching a file

Status: fixed. Rank 2. Promises: R1.

**Found by** an independent model-run test of the clients.

**Symptom.** After one failed write, the file never opened offline.

**Cause.** An existing cache file counted as intact, and a failed write was only logged.

**Fix.** The check verifies the hash, and `cache_documents` fails if a download is not stored.

**Failed attempts.** None.

**Cost.** Each call reads the cached packs of the tree.

**Test.** `queue::damaged_cache_file_gives_no_wrong_listing_and_is_repaired`.
