# While ledger time lags, one restart in a ledger outage stops a bucket

Status: open. Rank 3. Found by an independent model-run test. It is a regression of [the wait before large steps of the clocks](wrong-clocks-after-reboot-drain-escrow.md).

**Symptom.** Every ledger machine is off for 5 days. In the following 5 hours, the ledger stops and one primary restarts. The bucket saves nothing until the ledger returns, although all clocks are right.
In one run with 20 days of lag, `fund --term 30d` bought 10 real days without a warning.

**Cause.** It was not traced. Probably the restarted primary compares its clock with its peers' ledger time, which lags by 5 days, and so is never confirmed.

**Why the earlier fix stays.** Without it, wrong clocks after a reboot empty every escrow and make all buckets read-only. This bug needs a total outage of over 3 days and two further faults within hours, and it loses nothing.
A fix would have the peers pass on the ledger's untrusted step. It was not attempted.

**Test** `tests/known-bugs/3-rules/lagging-ledger-time-stops-restarted-primary.py`, an expected failure.
