# A migration falls ever further behind a bucket that deletes single blobs

Status: open. Rank 3. Found by an independent model-run test.

**Class** Stall.

**Trigger** Plain use: one bucket gets 2,500 blobs a second, and each is deleted after 0 to 15 s. Each old primary has one core.

**Got** The copy reaches 3,300 entries a second against 5,000 writes. The new primaries lack 256,000 entries at the request, and 355,000 after 60 s. On unpinned cores, the sources used eight cores for 12,000 entries a second. `bucketlog-bench run --buckets 1 --concurrency 2000 --max-live-blobs 5000 --migrations 2` reported a migration without progress.

**Expected** The bucket moves. Without deletions that takes 0.8 s.

**Cause** `read_limited_range` (bucketlog-protocol/src/api.rs) builds a separate proof for each of up to 256 delete entries in a range. Those entries are in packs. The profile shows SHA-256 and `PackRecord::unpack`, so scattered deletions probably overflow the cache of 16,384 entries (bucketlog-store/src/pack/reader.rs). A source spends about 200 µs per entry, and nothing slows the writers.

**Same mistake** Catch-up and `read_range` use the same function.

**Repeats** 3 of 3. The control passes.

**Test** None. Its reproduction needs 5,000 writes a second and cores of its own, so it cannot run beside the other tests.
