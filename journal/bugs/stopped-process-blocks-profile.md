# A suspended process blocks its profile's other processes

Status: open. Rank 3. Promises: S6, P1.

**Found by** an independent model-run test of the SDK.

**Symptom.** If a process is suspended during a state update, as by Ctrl-Z, other commands on that profile hang silently and
ignore `--timeout`.

**Cause.** `read_value` and `update_value` of `DiskStore` wait for file locks without a deadline, and the core's timeouts do not
cover that wait.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-client/stopped-process-blocks-profile.py).
