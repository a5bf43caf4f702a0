# Over 1,024 `read_header` calls block all appends

Status: open. Rank 3. Promises: W5.

**Found by** an independent model-run test of the SDK.

**Symptom.** After a device reads the headers of over 1,024 entries from separate rounds, its appends fail with "await a
consistency proof", also after a restart.

**Cause.** `read_header` stores each entry's earliest checkpoint without linking it. `check_submission` then refuses appends
before `accept_saved` can start a linking read.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-client/headers-block-appends.py).
