# A retry after a store error returns `Saved` without persisting the checkpoint

Status: fixed. Rank 2. Promises: S6, R1, R4.

**Found by** an independent model-run test of the SDK.

**Symptom.** An append fails with `Store` and is resubmitted after the disk recovers. It returns `Saved`, but after a restart
nothing requires reads to include the entry.

**Cause.** `write_updates` drops the failed change, and `record_checkpoint` emits no new one because the state in memory is
already current.

**Fix.** `Persistence` folds the checkpoints, epochs and addresses of a failed write into `UnwrittenChanges`. Each later result
of the bucket writes them first, and fails if that does. The update of a cancelled operation, which was dropped too, is now
stored.

**Failed attempts.** None.

**Cost.** Reads keep failing while the store does, where only the first one failed.

**Test.** `checkpoint_of_a_failed_store_update_is_stored_before_any_later_result` in
`crates/bucketlog-client/tests/sdk/state.rs`.
