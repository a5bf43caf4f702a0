# Over 1,024 `read_header` calls block all appends

Status: fixed. Rank 3. Promises: W5.

**Found by** an independent model-run test of the SDK.

**Symptom.** After a device reads the headers of over 1,024 entries from separate rounds, its appends fail with "await a
consistency proof", also after a restart.

**Cause.** `read_header` stores each entry's earliest checkpoint without linking it. `check_submission` then refuses appends
before `accept_saved` can start a linking read.

**Fix.** Any recorded checkpoint, and any waiting append, starts linking reads (`machine/linking.rs`). Each read has its own 31
checkpoints, so up to 34 run at once. At 1,024 an append waits for them instead of being refused. `read_header` asks for the
latest checkpoint, which needs no link.

**Failed attempts.** None.

**Cost.** If the checkpoints cannot be linked, as after a fork, an append fails at its timeout instead of at once.

**Test.** `headers_of_many_rounds_do_not_block_appends` and `append_at_the_limit_waits_for_the_linking_that_it_starts` in
`crates/bucketlog-client/tests/sdk/linking.rs`.
