# A suspended process blocks its profile's other processes

Status: fixed. Rank 3. Promises: S6, P1.

**Found by** an independent model-run test of the SDK.

**Symptom.** If a process is suspended during a state update, as by Ctrl-Z, other commands on that profile hang silently and
ignore `--timeout`.

**Cause.** `read_value` and `update_value` of `DiskStore` wait for file locks without a deadline, and the core's timeouts do not
cover that wait.

**Fix.** A wait for a lock ends after 10 s with `Unavailable`, which names the lock file. The lock is never broken, because its
holder would resume its write. So the other processes of a profile fail until the holder is resumed or ended.

**Failed attempts.** None.

**Cost.** A contended lock is polled every millisecond. The 10 s do not follow `--timeout`, which may be shorter than an
ordinary sync.

**Test.** `lock_of_a_suspended_process_is_neither_awaited_forever_nor_broken` in `crates/bucketlog-client/tests/sdk/state.rs`.
