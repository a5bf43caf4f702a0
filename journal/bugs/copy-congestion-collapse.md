# Concurrent bucket copies saturate a link without finishing

Status: fixed. Rank 3. Promises: M12, M11, O11.

**Found by** an independent model-run test of the providers.

**Symptom.** During `provider exit`, 20 buckets of 3 MiB move over 20 Mbit/s. At most one finishes in 110 s, although 262 MiB are
sent.

**Cause.** Same bug as copy-never-ends-on-slow-link: `advance_catch_up` duplicates a request after 1.6 s, and `call_peer` discards
responses after a fixed 10 s.

**Fix.** See [that bug](copy-never-ends-on-slow-link.md). Also, `FetchQueue` makes fewer concurrent calls while they are slow, and serves the copy
that lacks the least first. Waiting fetches have no timeout; their shard cancels them.

**Failed attempts.** Asking first the source that still sends an aborted attempt's range saved nothing in the simulator.

**Cost.** Fetches from a peer start with one call at a time, which doubles with each round trip. In the simulator, 20 repairs of 3 MiB at 300 KB/s
outlast their timeouts, and receive 77 MB for 63 MB.

**Test.** `concurrent_migrations_share_a_link` and `concurrent_repairs_end_although_they_outlast_their_timeouts`. The original script moved all
60 MiB in 26 s, and the link carried 61 MiB.
