# A hung read of a caller's stake stops a whole ledger node

Status: fixed. Rank 3.

**Found by** `a_leader_whose_reads_hang_steps_down`, which failed in 1 of 60 runs.

**Symptom.** The node logs nothing, and serves neither `/health` nor `/metrics` until the read returns.

**Cause.** The stacks of the failing run showed `classify_caller` in `pread` on a worker of the async runtime, and the other worker parked on a condition
variable. No thread polled timers or sockets, so the watchdog did not run either. The test's client has no rows, so the read is probably a false positive of a
filter for its random key, which would explain the rate.

**Fix.** The applying thread keeps the providers with a stake or a bucket in a set, and callers are classified from it.

**Failed attempts.** The first guess was that no applied entry needed a read, and that a periodic probe was missing. The same stacks showed the applying thread
blocked in a read, which is timed. `block_in_place` was rejected: each call would occupy a blocking thread until none is left.

**Cost.** Up to two reads of rows in memory for each provider that a group of entries changes.

**Test.** `a_call_to_a_node_whose_reads_hang_blocks_no_runtime_thread` times out without the fix. Its first version passed, because a published state still
held the flushed memtable. The intermittent test is unchanged, and passed 180 of 180 runs.
