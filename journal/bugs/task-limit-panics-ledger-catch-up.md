# A ledger node at its task limit panicked on a large batch

Status: fixed. Rank 3. Found by an independent model-run test of [the fix for a node's start](task-limit-panics-provider-at-start.md).

**Symptom.** A node that served under a limit of 8 tasks missed 200 transfers, and restarted. It panicked, and `/health` stayed at 503 even after the limit was raised.

**Cause.** The first batch of 128 rows built a thread pool with `expect`. The panic poisoned the `LazyLock`, so every restart of the replica panicked too.

**Fix.** If the pool cannot be built, the node logs that once, and stores the rows on its own thread.

**Cost.** Such a node applies large batches more slowly until it restarts.

**Test.** [The original script](../../tests/known-bugs/fixed/task-limit-panics-ledger-catch-up.py), which fails without the fix.
