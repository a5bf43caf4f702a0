# With a `MemoryStore`, a burst of appends times out on an idle cluster

Status: open. Rank 3. Found by an independent model-run test.

**Class** Stall.

**Trigger** Plain use: 50,000 calls of `submit` with 100 bytes each, on one opened bucket, with default settings.

**Got** The client's task uses a whole core while the providers idle. After about 40 s and 5,000 to 7,000 saves, appends fail with `Unavailable`, which blames the providers ("it has not answered"). 10,000 appends take 20 s. `append_batch` reaches only 1,600 a second.

**Expected** All are saved. With a `DiskStore` they take 2 s.

**Cause** `Persistence::queue_changes` (bucketlog-client/src/state/persistence.rs) runs the writer inline with `now_or_never`, so a synchronous store never batches. Each receipt and each result decodes, hashes and encodes the whole `StoredBucket` with all kept receipts. A round of 4,096 entries is quadratic, and blocks the task that serves the connections and timeouts, also for other buckets.

**Same mistake** Any `StateStore` whose futures are ready at once. The benchmark attaches its buckets without stored state, and so misses it.

**Repeats** 3 of 3. The control passes.

**Test** `tests/known-bugs/3-limits/memory-store-burst-times-out.py`, an expected failure.
