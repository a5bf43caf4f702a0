# A hung sync of the state's version file stops a ledger node's monitoring

Status: fixed. Rank 3.

**Found by** `a_leader_whose_syncs_hang_steps_down`, which failed once in a full run, and then hung in 14 of 200 runs with 40 copies at once.

**Symptom.** The leader logs that it steps down, but serves neither `/health` nor `/metrics` until the sync returns.

**Cause.** lsm-tree syncs each new version file under the lock that every query of the tree takes. All eleven stacks that were read showed the node's main task
waiting for that lock in `get_memtable_bytes`. The fault reaches that sync only if it begins between a flush's earlier syncs and that one, which explains the rate.

**Fix.** The memtable's size, the compaction throttle, sealing a memtable and opening a snapshot's cursor run on blocking threads.

**Wrong guesses.** The [fix for hung reads](hung-read-blocks-ledger-runtime.md) had noticed this lock, and judged it harmless because it blocks the main task and no worker of
the runtime. The first suspect was the lock of the log's archive, which is never held during I/O.

**Test.** `a_leader_whose_sync_hangs_under_the_version_lock_steps_down` hangs only that sync. It failed 3 of 3 runs without the fix, and passed 40 of 40 with it. The intermittent
test is unchanged, and passed 200 of 200 runs with 60 copies at once.
