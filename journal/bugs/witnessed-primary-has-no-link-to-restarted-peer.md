# A primary that two witnesses have confirmed cannot save with a peer that restarted before the ledger outage

Status: open. Rank 3. Found by an independent model-run test.

**Class:** stall.

**Trigger:** ordinary faults. Primary A is down. Primary B restarts while the ledger runs, as in a rolling upgrade. The ledger then fails, and A starts. Three other providers are its witnesses.

**Got:** all three primaries answer 200 on `/health`, and only one has restarted during the outage. Every `append` exits 4 with "cannot reach enough primaries".

**Expected:** the bucket saves writes, because the ledger or two witnesses have confirmed each disk.

**Cause:** `WitnessState::permits_link` (`bucketlog-protocol/src/startup.rs`) refuses the link between A and B, because B keeps `announced_position` only in memory. That rule prevents a fork, and provider.md states it. But the guarantee does not have this condition.

**Same mistake:** a partition that separates A from B since B's last start has the same effect (not run).

**Repeats:** 3 of 3. The control passes.

**Attempt.** A provider that the ledger confirms could take its peers' positions from the ledger, in place of their announcements. `StartupModel` with `adopts_anchors` then replaces an anchored write: A anchors it
only after B has read the ledger.

**Why no link rule can allow it.** A and B see the same in the following execution. All three primaries save a write. B restarts on an old disk, and the ledger confirms it, because nobody has anchored the write yet.
A, which is cut off from B, anchors it. The ledger then fails for both, and A restarts on an old disk, which outdated witnesses confirm. C lies. With a link between A and B, the three would replace a write that an honest
primary has anchored. Storing the announcements does not help, because B's old disk has old ones. B would have to learn A's last anchor, which only the ledger has.

**Is that execution within the promises?** It has three faulty primaries, and with at most one no link rule is needed. But one guarantee goes further: no rollback replaces an anchored write, with old disks on all primaries and one that lies.
The execution is within that, so the two guarantees conflict. The second one [does not hold either](two-backups-replace-saved-write.md), because B and C can replace the write through the ledger, without A.

| Further option | Outcome |
|---|---|
| Link if the ledger has confirmed either end | A lying C gains nothing, since it could have used the ledger. But three honest primaries on old disks would fork in schedules in which they now wait, and the model finds them. A stall that ends with the outage does not justify that. |
| B's clean stop posts a final position, which proves its disk current | B can start on witnesses afterwards, sign, and return to that disk. Forbidding such a start stalls more buckets than this bug. |
| B votes with A in a bucket once the ledger has decided a round since B's start | It helps only buckets that took a write while A was down. |

**What changed.** A's `/health` answers 503 and names B, after 10 s without the link. B reports nothing, because any registered provider could claim to be unconfirmed. `health_names_a_peer_that_accepts_no_link_until_the_ledger_returns` checks it.
The guarantees were narrowed to exclude this case, and have their former wording again.

**Test** `tests/known-bugs/3-protocol/witnessed-primary-has-no-link-to-restarted-peer.py`, an expected failure.
