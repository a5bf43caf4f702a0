# A node at its lowest task limit could panic

Status: fixed. Rank 3. Found by the script of [task-limit-panics-worker](task-limit-panics-worker.md), in 5 of 31 runs.

**Symptom.** With an `RLIMIT_NPROC` of 13 or less, a provider logged "OS can't spawn worker thread" just after it had started to serve. At lower limits, the error named no cause.

**Cause.** `spawn_blocking` panics if its pool is empty and cannot start a thread, and the pool empties after 200 ms. So any later call could panic too.

**Fix.** The runtime of every node keeps a task in that pool, so a call at the limit is queued. The task sleeps for 100 ms and submits its successor, because a permanent one would block a pool of one thread.
A node that cannot start a thread which it needs names the task limit: a provider exits, and a ledger node does so or tries again. A ledger node also restarted its replica if it could not start the thread that measures its scheduling delay. It now omits that sample.

A longer idle timeout was rejected, because it [keeps the memory of a burst's threads](../provider-memory.md).

**Cost.** Two more threads in an idle node, and 20 wake-ups a second. If the limit leaves the pool one thread, each disk operation can wait for 100 ms.

**Test.** [A script](../../tests/known-bugs/fixed/task-limit-panics-provider-at-start.py) starts both kinds of node at every limit, and saves a write at the lowest that works. It fails without the fix.
