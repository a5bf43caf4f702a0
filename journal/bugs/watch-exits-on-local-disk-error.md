# `sync --watch` exited on two disk errors

Status: fixed. Rank 3. Promises: F13.

**Found by** an independent model-run test of the file commands.

**Symptom.** A read-only profile or a full log file ended it.

**Cause.** Errors of the client state store and of stdout were fatal.

**Fix.** It continues after both.

**Cost.** None known.

**Test.** `watch_outlasts_a_full_output_disk`, which fails without the fix.
