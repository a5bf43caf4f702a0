# Audits that reach a conclusion

## Problem

In 0.3, a primary passed `audit` only if both peers reported an unchanged count of its fetches, and no recovery period of it overlapped the audit. So one
killed primary made both others inconclusive, a lying one could do the same for ever, and a lag in any bucket voided the audits of all buckets. With 4 of 60
providers faulty, 31 of 39 audits ended with neither a pass nor evidence.

The same rules also let a primary pass that fetched on demand: fetches of entries from the last 10 s were not counted, a primary that had just copied a bucket
took all of it for recent, and permissions were cached across the start of a release challenge.

## What makes it hard

Let P be audited, with peers Q and R, and at most one of the three faulty. If Q says "I supplied P", then either P cheats or Q lies. If Q is silent, it may
be dead, or honest and reachable only by P. No report of Q alone can decide either case. Only a statement of P, or a record that an honest Q cannot bypass, can.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Ignore a silent peer | An honest peer that only P reaches supplies it unseen. |
| P signs each fetch, and Q shows the signature | A liar replays old signatures, and freshness needs a clock or another round trip. It does not help with a silent Q. |
| One ledger permission per bucket and range | A restart with 150,000 lagging buckets would need as many records before it could catch up. |
| Discard the samples that a lag period covers | The period covers every entry of a young bucket, and under load a healthy provider is often in one. A faulty peer can cause it. |
| The third primary witnesses every fetch | A catch-up with the third primary dead is the usual case. |
| Every fetch needs a lease from the ledger | It puts the ledger on the path of a healthy round's catch-up, and an overload would feed itself. |
| Supply nothing during a ledger outage | A primary that lags at the start of the outage would stall its buckets until the end. |
| **P claims possession on the ledger, on request** | Chosen. It costs nothing on the write path or in a catch-up, and one transaction per 250 ms at most. |

## Design

A supplier has three grounds for a fetch, and the audit rules out each one without trusting a single peer.

| Ground | How the audit rules it out |
|---|---|
| A permission on the ledger | P's possession claim overrides every permission for the audited bytes. Only P's own restart or declaration ends it, and the client compares its start time before and after. A supplier's lease lasts 5 s, so the client waits 6 s. |
| The entry is recent | The client waits until 13 s after it read the checkpoint. Copied entries, and those from before a restart, are never recent. |
| The ledger is unreachable | The third primary must be cut off too, and both record the fetch first. If P cheats, both are honest, so either report shows it. If P is honest, one honest report shows nothing. So one clean report suffices. |

If both peers report no fetch at all, and no other provider holds a copy, none of this is needed and the audit takes its usual tenth of a second. A false
report costs the client 13 s and a second attempt. The counters are 16,384 slots with a random hash instead of the bucket's first byte, because recent fetches now count too.

The decisions are in `bucketlog-protocol/src/audit`. The client's polling for recovery periods, the ledger's `RecoveryEnd` query, and the caches of 1 s and 6 s are deleted.
A recovery period is the only thing still cached, and only for entries of the active epoch.

Peers' audits make no claims, because they would write to the ledger at their own rate. Instead a lag no longer covers an entry if the supplier stores a later
round that the caller co-signed. That is the rule of liability, so an honest caller holds the entry.

## Release challenges

The ledger's record of a confirmed copy acts as a claim of all earlier epochs, except after a declared loss or a later disk loss. The release challenge is postponed while
either is open, and repeated if one begins or the ledger was down. The design note proposed to void it after any overlapping lag as well, but a busy provider's lag
can last an hour. A fetch of an earlier epoch's entry now always takes a query that starts after the fetch has arrived, and so does a joiner's fetch from a sealed log.

A migration by the owner, or one that releases several copies, is proven with 64 samples. One attempt then misses a loss of 10% with probability 0.12%, and the 20
attempts together with 2.3%; 4 samples missed it almost surely. Repairs and a manager's replacement of one primary keep 4: the ledger starts 256 samples per second and provider, so
64 would stretch the release of 50,000 buckets on one provider from 13 minutes to 3.5 hours, and two proven copies remain in any case.

## Limits

- A late supplier, and two peers that are cut off from the ledger, could supply a cheat. [supply-leases.md](supply-leases.md) closes both gaps, and replaces the wait of 13 s.
- With the ledger and the third primary both down, a primary no longer supplies old entries. The bucket cannot save writes then anyway, but a damaged blob is repaired later.
- A disk-loss recovery of migrated buckets takes one ledger query per bucket and peer, where it took one per 5 s. That cost was not measured.
- A primary that refuses the claim is inconclusive, not failed: an honest one that lacks the checkpoint must refuse too.

## Measurements

`benchmarks/audits/run.sh` on an idle 32-vCPU machine: 60 providers, 30,000 buckets, 10,000 writes/s and 300 audits. One provider drops 10% of its blobs, one does so and
fetches them on demand, one is killed, and one withholds. All runs had the same seed, no violation and no false evidence. Each had 384 unsaved writes, which was not
examined; about that many go to the buckets of both the killed and the withholding provider. The first two columns alternated, and the third is from a later session.

| | `6b8c180e` | With claims (`5108bd81`) | And the queue's fix |
|---|--:|--:|--:|
| Healthy primaries that passed, of 844 | 816, 816 | 844, 844 | 844, 844, 844 |
| Those beside a faulty primary, of 109 | 81, 81 | 109, 109 | 109, 109, 109 |
| Inconclusive audits of the two that drop blobs, of 24 | 23, 20 | 21, 20 | 0, 0, 0 |
| Audits with evidence against them | 0, 0 | 0, 0 | 20, 19, 21 |
| First verdict against the one that drops, s | 34.7, 35.5 | 34.6, 34.8 | 37.0, 34.3, 38.4 |
| The same if it fetches on demand, s | 36.5, 37.3 | 35.3, 40.6 | 39.8, 40.2, 35.6 |
| Slowest audit, s | 95, 177 | 108, 108 | 49, 39, 52 |

One later run at `975befc2`, with the [supply leases](supply-leases.md) and the new data plane, shared its machine with the test suite. All 844 healthy primaries passed, the first verdicts took 38.0 and 36.5 s,
21 of the 24 audits of those two had evidence, and none was inconclusive.

The old code already met the required 95% and 60 s in this mix, because only one of its four faults is silence. With the same faults on 12 providers and an overloaded
machine, the healthy primaries' share rose from 84.0% to 97.2%, and the reasons that the report listed for the rest were buckets with two faulty primaries.

**The second cause was a surprise.** The claims did nothing for the audits of a provider that had dropped blobs: all ended with "still open after 90s". Each of its 59 peers
had a challenge that skipped the queue, and those counted against the queue's 16 slots, so no client's challenge ever started. From version 4 of the rules they do not
count, and a peer adds no queued challenges to a busy provider. The two changes were measured only together. With 12 providers there were too few peers to stop the queue.

A provider still fails at most 16 queued challenges per 30 s. On 12 providers, before that fix, each got 2.5 audits a second, and most audits of the two were inconclusive.

The two passed their other audits: 9% and 23% in the last three runs. About 12% of these small buckets contain no dropped blob, but the benchmark does not check that for each pass.
In one run on 8 providers in which the provider fetched half of its blobs on demand, it passed none of 8 audits: 7 had evidence, and one timed out in the queue.
