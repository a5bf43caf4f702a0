# A vault on an archive returned the live bucket's files

Status: fixed. Rank 2. Promises: R1.

**Found by** an independent model-run test of the clients.

**Symptom.** `read_file` returned text from after the export.

**Cause.** The archive used the bucket's cache.

**Fix.** See [archive-cache-causes-gc-loss](archive-cache-causes-gc-loss.md).

**Failed attempts.** None.

**Cost.** An archive is replayed at each opening.

**Test.** `queue::archive_and_other_network_share_no_cache_with_the_bucket`.
