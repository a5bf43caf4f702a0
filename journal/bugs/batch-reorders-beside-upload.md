# A mixed batch loses its order during other uploads

Status: fixed. Rank 2. Promises: S2.

**Found by** an independent model-run test of the SDK.

**Symptom.** With 40 uploads in flight across a leader change, a batch's small second entry is saved before its large first one.

**Cause.** Same bug as batch-reordered-during-upload: `select_first_provider` routes each entry without regard to its predecessor.

**Fix.** The first attempt of an entry goes to the provider of its predecessor, or waits at the same throttle.

**Failed attempts.** None.

**Cost.** All entries of a batch take the forwarding hop if its first one does.

**Test.** `batch_keeps_its_order_while_an_upload_occupies_the_connection_to_a_follower` in
`crates/bucketlog-client/tests/sdk/devices.rs`. The wait at a throttle has no test of its own.
