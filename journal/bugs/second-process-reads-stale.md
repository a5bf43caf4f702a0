# A running process ignores checkpoints that another process stored

Status: fixed. Rank 2. Promises: R1.

**Found by** an independent model-run test of the SDK.

**Symptom.** Two processes share a `DiskStore`, and one saves an entry. If only a lagging primary is reachable, the other's
`read_latest` omits that entry.

**Cause.** `open_bucket` loads stored checkpoints once, and `write_updates` never merges the store back into memory.

**Fix.** Each read and subscription first merges the stored epoch and checkpoints, with the usual check for forks.

**Failed attempts.** None.

**Cost.** Each read of a stored bucket reads its state from the store, without a sync. Attached handles are unaffected.

**Test.** `clients_of_one_profile_merge_their_checkpoints` in `crates/bucketlog-client/tests/sdk/state.rs`.
