# `sync --watch` exited if it learned of an import during a ledger outage

Status: fixed. Rank 3. Promises: F13.

**Found by** an independent model-run test of the clients.

**Symptom.** A suspended device resumed after an import, while the ledger was unreachable. `sync --watch` exited 4 after
10 s.

**Cause.** Only the passes were retried. Opening the successor needs its ledger record, and was outside that loop.

**Fix.** A running `sync --watch` retries that too.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/known-bugs/fixed/watch-exits-after-import-in-ledger-outage.py`, which fails without the fix.
