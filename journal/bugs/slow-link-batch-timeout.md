# Batches of small entries time out on slow links

Status: fixed. Rank 4. Promises: S4.

**Found by** an independent model-run test of the SDK.

**Symptom.** `append_batch` of 60 blobs of 7,000 bytes returns `Unavailable` at 80 kbit/s, and takes nearly three times the
expected time at 128 kbit/s.

**Cause.** By reading, `poll_bytes` applies `SendWindow` only to chunks, and `get_timeout` allows less time than one frame takes.
The batch also goes to the other primaries, and delayed pings close working connections.

**Fix.** Only chunks are acknowledged and limited by the window. So once a connection has 2 KiB of unanswered appends, further
short ones are chunked too, until the window shows a fast link. Released providers accept that. Many concurrent short reads on a
slow link are unchanged and were not tested.

**Failed attempts.** None.

**Cost.** Until a link has shown about 1.3 MB/s, short appends beyond 2 KiB wait for the window as uploads do. A new connection
sends 32 KiB in its first round trip.

**Test.** `small_entries_are_sent_once_and_in_order_above_the_minimum_rate` in
`crates/bucketlog-client/tests/sdk/slow_links.rs`, on virtual time.
