# A primary that two witnesses have confirmed cannot save with a peer that restarted before the ledger outage

Status: open. Rank 3. Found by an independent model-run test.

**Class:** stall.

**Trigger:** ordinary faults. Primary A is down. Primary B restarts while the ledger runs, as in a rolling upgrade. The ledger then fails, and A starts. Three other providers are its witnesses.

**Got:** all three primaries answer 200 on `/health`, and only one has restarted during the outage. Every `append` exits 4 with "cannot reach enough primaries".

**Expected:** the bucket saves writes, because the ledger or two witnesses have confirmed each disk.

**Cause:** `WitnessState::permits_link` (`bucketlog-protocol/src/startup.rs`) refuses the link between A and B, because B keeps `announced_position` only in memory. That rule prevents a fork, and provider.md states it. But the guarantee does not have this condition, and `/health` does not show the missing link.

**Same mistake:** a partition that separates A from B since B's last start has the same effect (not run).

**Repeats:** 3 of 3. The control passes.

**Attempt.** A provider that the ledger confirms could take its peers' positions from the ledger, in place of their announcements. `StartupModel` with `adopts_anchors` then replaces an anchored write: A anchors it
only after B has read the ledger.

**Why no link rule can allow it.** A and B see the same in the following execution. All three primaries save a write. B restarts on an old disk, and the ledger confirms it, because nobody has anchored the write yet.
A, which is cut off from B, anchors it. The ledger then fails for both, and A restarts on an old disk, which outdated witnesses confirm. C lies. With a link between A and B, the three would replace a write that an honest
primary has anchored. Storing the announcements does not help, because B's old disk has old ones. B would have to learn A's last anchor, which only the ledger has.

The guarantees now state this condition. `/health` still does not show the missing link.

**Test** `tests/known-bugs/3-protocol/witnessed-primary-has-no-link-to-restarted-peer.py`, an expected failure.
