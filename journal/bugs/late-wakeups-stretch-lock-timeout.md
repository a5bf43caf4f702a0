# On a busy machine, the wait for a locked profile took far longer than 10 s

Status: fixed. Rank 4. Promises: S6.

**Found by** the original script of [stopped-process-blocks-profile](stopped-process-blocks-profile.md), at a load average of over 100 on 32 cores. `head` still ran after 40 s.

**Cause.** The wait counted 10,000 sleeps of 1 ms, however late each one ended. Release 0.3 did the same.

**Fix.** It counts the measured time of each sleep, up to 200 ms, so that a suspension of the waiting process is still no timeout.

**Test.** [A script](../../tests/known-bugs/fixed/late-wakeups-stretch-lock-timeout.py) delays each sleep by 20 ms. Without the fix, `head` was killed after 60 s.
