# A primary that two witnesses have confirmed cannot save with a peer that restarted before the ledger outage

Status: open. Rank 3. Found by an independent model-run test.

**Class:** stall.

**Trigger:** ordinary faults. Primary A is down. Primary B restarts while the ledger runs, as in a rolling upgrade. The ledger then fails, and A starts. Three other providers are its witnesses.

**Got:** all three primaries answer 200 on `/health`, and only one has restarted during the outage. Every `append` exits 4 with "cannot reach enough primaries".

**Expected:** the bucket saves writes, because the ledger or two witnesses have confirmed each disk.

**Cause:** `WitnessState::permits_link` (`bucketlog-protocol/src/startup.rs`) refuses the link between A and B, because B keeps `announced_position` only in memory. That rule prevents a fork, and provider.md states it. But the guarantee does not have this condition, and `/health` does not show the missing link.

**Same mistake:** a partition that separates A from B since B's last start has the same effect (not run).

**Repeats:** 3 of 3. The control passes.

**Test** `tests/known-bugs/3-protocol/witnessed-primary-has-no-link-to-restarted-peer.py`, an expected failure.
