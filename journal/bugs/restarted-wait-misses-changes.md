# Restarting `wait_for_change` keeps a device on a stale primary

Status: open. Rank 3. Promises: R3.

**Found by** an independent model-run test of the SDK.

**Symptom.** An application restarts `wait_for_change` every 20 s while its primary is partitioned from the other nodes. It sees
neither other devices' writes nor an error.

**Cause.** `receive_entry` opens a subscription per call, and `advance_subscription` schedules the first fresh read 60 s later.
The time of the last check is not kept per bucket.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-client/restarted-wait-misses-changes.py).
