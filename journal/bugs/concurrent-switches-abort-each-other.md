# Two concurrent switches aborted each other

Status: fixed. Rank 3. Promises: X10.

**Found by** CI, where both commands of `concurrent_switches_leave_one_writable_bucket` exited 4. Under load, 3 of 120 runs did.

**Symptom.** Neither switch commits, although one of concurrent commands must. The previous bucket stays current and writable.

**Cause.** The second switch aborts the first one's fence, which increments the generation. The first one fails, and its cleanup removes
that fence, before which it incremented the generation again. That invalidated the second. So did any other device of the owner that
waited for the fence. Imports share this code.

**Fix.** An attempt whose generation is outdated removes only its own fence, and executes no ledger step. No device increments the
generation for a fence that a commit or an abort has ended. Only a successful abort now waives the increment, where a failed one also did.

**Failed attempts.** None. Repeating a switch after a conflict was rejected: a paused switch would undo a later import.

**Cost.** None. A command whose fence timed out still increments the generation, because it cannot tell that fence from another's.

**Test.** `switch_that_aborts_another_commits_whichever_device_removes_the_aborted_fence` forces the order, and failed without the fix.
The first test then passed 400 of 400 runs under load.
