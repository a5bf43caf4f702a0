# A salvage could not return a bucket's first round

Status: fixed. Rank 3. Promises: X1, X11, B11.

**Found by** an independent model-run test of the fixes to export and salvage.

**Symptom.** After SIGKILL right after the first write, every salvage exited 4.

**Cause.** A copy without a checkpoint was rejected before its proposals were read.

**Fix.** It is rejected only if no copy has a proposal either.

**Failed attempts.** None.

**Cost.** None.

**Test.** `lone_primary_yields_the_first_round_without_any_checkpoint`.
