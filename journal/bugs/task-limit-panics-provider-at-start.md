# A provider at its lowest task limit can panic as it starts

Status: open. Rank 3. Found by the script of [task-limit-panics-worker](task-limit-panics-worker.md), in 5 of 31 runs.

**Symptom.** With an `RLIMIT_NPROC` of 13 or less, a provider logged "OS can't spawn worker thread" just after it had started to serve. The script raised the limit until it ran, and every write was saved.

**Cause.** `spawn_blocking` panics if its pool has no thread and cannot start one. No fix was attempted, and it has no expected failure.
