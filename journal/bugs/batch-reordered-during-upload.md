# Concurrent uploads reorder a batch at a leader change

Status: fixed. Rank 2. Promises: S2.

**Found by** an independent model-run test of the SDK.

**Symptom.** A device calls `append_batch` with blobs above and below 8 KiB while other uploads span a leader change. The entries
are saved out of order without any fault.

**Cause.** `select_first_provider` sends small entries to the new leader and chunked ones to the connection with pending uploads.
`predecessor` applies only within one connection.

**Fix.** The first attempt of an entry goes to the provider of its predecessor, or waits at the same throttle.

**Failed attempts.** None.

**Cost.** All entries of a batch take the forwarding hop if its first one does.

**Test.** `batch_keeps_its_order_while_an_upload_occupies_the_connection_to_a_follower` in
`crates/bucketlog-client/tests/sdk/devices.rs`. The wait at a throttle has no test of its own.
