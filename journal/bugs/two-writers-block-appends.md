# Two busy writers with high latency block their own appends

Status: fixed. Rank 3. Promises: W5.

**Found by** an independent model-run test of the SDK.

**Symptom.** Two devices each append 200 blobs per second with a round trip of 1.5 s. Within 45 s appends fail with "await a
consistency proof", and they still fail after the load ends.

**Cause.** `accept_saved` links only 31 checkpoints per round trip, fewer than arrive. At 1,024 `check_submission` refuses all
appends, so no reply starts another linking read.

**Fix.** Any recorded checkpoint, and any waiting append, starts linking reads (`machine/linking.rs`). Each read has its own 31
checkpoints, so up to 34 run at once. At 1,024 an append waits for them instead of being refused. `read_header` asks for the
latest checkpoint, which needs no link.

**Failed attempts.** None.

**Cost.** One read per 16 unlinked checkpoints, whatever the round trip.

**Test.** `linking_does_not_wait_for_earlier_linking_reads` in `crates/bucketlog-client/tests/sdk/linking.rs`.
