# A retry after a store error returns `Saved` without persisting the checkpoint

Status: open. Rank 2. Promises: S6, R1, R4.

**Found by** an independent model-run test of the SDK.

**Symptom.** An append fails with `Store` and is resubmitted after the disk recovers. It returns `Saved`, but after a restart
nothing requires reads to include the entry.

**Cause.** `write_updates` drops the failed change, and `record_checkpoint` emits no new one because the state in memory is
already current.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-client/saved-but-not-stored.py).
