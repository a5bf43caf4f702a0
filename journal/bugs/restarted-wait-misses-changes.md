# Restarting `wait_for_change` keeps a device on a stale primary

Status: fixed. Rank 3. Promises: R3.

**Found by** an independent model-run test of the SDK.

**Symptom.** An application restarts `wait_for_change` every 20 s while its primary is partitioned from the other nodes. It sees
neither other devices' writes nor an error.

**Cause.** `receive_entry` opens a subscription per call, and `advance_subscription` schedules the first fresh read 60 s later.
The time of the last check is not kept per bucket.

**Fix.** The bucket's state holds the time of the next check. A new subscription inherits it, and a check outlasts its
subscription. If such a check fails, the next subscription starts at another primary. The vault's check for a successor, every
300 s, likewise outlasts a wait.

**Failed attempts.** None.

**Cost.** Short subscriptions now cause one fresh read per interval too.

**Test.** `subscriptions_that_are_shorter_than_the_check_interval_leave_a_withholding_source` in
`crates/bucketlog-client/tests/sdk/devices.rs`.
`restarted_waits_still_check_for_a_successor` in `crates/bucketlog-vault/tests/files/transfer.rs`.
