# Unlinked checkpoints from `read_header` make appends fail

Status: fixed. Rank 3. Promises: W5.

**Found by** an independent model-run test of the SDK.

**Symptom.** Reading 1,100 headers from separate rounds makes each append return `Unavailable`, also in a new `Client` on the same
`DiskStore`.

**Cause.** Same bug as headers-block-appends: `read_header` never links its checkpoints, and `check_submission` refuses appends at
1,024 unlinked ones.

**Fix.** Any recorded checkpoint, and any waiting append, starts linking reads (`machine/linking.rs`). Each read has its own 31
checkpoints, so up to 34 run at once. At 1,024 an append waits for them instead of being refused. `read_header` asks for the
latest checkpoint, which needs no link.

**Failed attempts.** None.

**Cost.** If the checkpoints cannot be linked, as after a fork, an append fails at its timeout instead of at once.

**Test.** `headers_of_many_rounds_do_not_block_appends` and `append_at_the_limit_waits_for_the_linking_that_it_starts` in
`crates/bucketlog-client/tests/sdk/linking.rs`.
