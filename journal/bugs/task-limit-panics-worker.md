# Under a task limit, one client's batch makes all three primaries panic

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** Each primary exited with `failed to spawn thread`.

**Cause.** `Scope::spawn` panics if a thread cannot start.

**Fix.** The worker verifies that part itself.

**Cost.** None.

**Test.** `verification::tests::job_runs_although_its_thread_cannot_start`.
