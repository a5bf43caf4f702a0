# Reading an archive corrupted the bucket's cache, and `gc` then dropped files

Status: fixed. Rank 1. Promises: F20, F3, R2.

**Found by** an independent model-run test of the clients.

**Symptom.** After an archive was opened with the bucket's options, a saved note was missing, and the next compaction
removed it for all devices.

**Cause.** The cache is keyed by sequence number, and archives and other networks used the same directory.

**Fix.** The directory is named by network and bucket, and an archive has no cache or queue. A cache of d96856e serves
only offline reads until the first refresh, which starts anew.

**Failed attempts.** Rejected: renaming the old cache, which may be corrupt already; and dropping it, which would list
no notes offline after an upgrade.

**Cost.** Each device downloads its metadata once more.

**Test.** `queue::archive_and_other_network_share_no_cache_with_the_bucket`.
