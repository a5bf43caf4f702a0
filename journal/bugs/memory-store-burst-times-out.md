# With a `MemoryStore`, a burst of appends timed out on an idle cluster

Status: fixed. Rank 3. Promises: W5.

**Found by** an independent model-run test.

**Symptom.** Of 50,000 calls of `submit` on one bucket, 5,000 to 7,000 were saved in 40 s. The others failed with `Unavailable`, while the client's task used a whole core.

**Cause.** `Persistence::queue_changes` polled its writer inline. With a store that never waits, each receipt and each result then decoded, hashed and encoded the
bucket with all of its kept receipts, on the task that also serves the connections.

**Fix.** The writer is always a task, as it already was in browsers and for a `DiskStore`. So the changes of one message share a write. The report's script saves all 50,000 in 5.3 s with a debug build.

**Cost.** A single append with a `MemoryStore` spawns up to two tasks. That was not timed.

**Test.** `burst_of_appends_shares_the_writes_of_a_store_that_never_waits`: 1,000 appends took 2,003 writes before, and must take fewer than 250.
