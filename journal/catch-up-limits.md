# Limits on catching up

## Problem

At full size, a provider with an emptied disk never recovered. It fetched 22,000 of its 151,000 buckets in 40 s, and then about
none, while its memory grew to 3.7 GB. The same happened after a 20 s partition. The ledger had to decide every round of those
buckets, which overloaded it. Smaller tests had passed, because their fetches kept up with the writes.

Two causes combined:

- Only background attempts were limited. Any bucket with a waiting offer, write or read started one at once, at 2,000 per second.
- A fetch waited for one of 32 slots in arrival order, and one 10 s timeout covered the wait and the call. Once the queue was 10 s
  long, each call was cancelled just after it began, so the rate of completed fetches fell to zero and stayed there.

## Options

| Option | Outcome |
|---|---|
| One limit for all attempts | Not built. Whichever class is refilled first starves the other. |
| Start only background attempts | Not built. A bucket whose other primary is down needs this one now, not after 150,000 others. |
| **128 background and 256 urgent attempts per shard** | Chosen. A bucket that finds no slot joins the background order, and tries again with its next message. |
| Also queue every lagging bucket that is not idle | Failed a test: a migration that could not be sealed polled 3,736 times instead of under 200. Those keep their own timer. |
| **Separate timeouts for the slot (1.5 s) and the call (10 s)** | Chosen. |
| **Slots by expected bytes** | Chosen. 128 small fetches fit where 32 did, and large ones take the same memory as before. |
| **Count only attempts that fetch, and allow four times as many in all** | Added after a second full-size run, in which recovery no longer stopped but made only 150 to 300 fetches/s. Attempts that waited for a silent peer held the slots. |
| **Let the measured vote latency expire after 5 s** | Added with it. A lagging provider hardly proposes, so its timeouts stayed at 15 times their default after the load had ended. Inferred from 2.6 s per attempt; not measured by itself. |
| **Cache a peer's recovery status for 5 s instead of 1 s** | Added with it, since each serving peer's ledger query delays its fetches. Not measured by itself. |

## Measurements

`bucketlog-bench run --providers 6 --buckets 300000 --rate 4000 --blob-size 64..1024`, with one provider's disk emptied after 40 s
and its output delayed. It has 150,000 buckets. Single runs on a busy 32-vCPU machine, with all changes together.

| Delay | Before | After |
|---|---|---|
| None | Recovered in about 20 s | Not run |
| 15 ms | 1,600 fetches/s; 29,000 buckets left after 40 s | 4,400 fetches/s; recovered in about 25 s |
| 50 ms | **Stopped** at 8,000 fetches; 156,000 buckets lagging after 80 s | A steady 850 fetches/s; 100,000 left after 80 s |

With 2,000 buckets of about 490 entries under 14,000 writes/s, a provider recovered its 1,000 in under 10 s.

With 12 providers, 75,000 buckets each, 8,000 writes/s and a second provider that withholds, counting only fetching attempts left
15,000 buckets after 35 s instead of 47,000. About 13,600 of them have the withholder as a primary, and wait for its report.

## Batched fetches

Catching up after a 42 s partition still took 200 s at full size. A fetch for a log of unknown size reserved the memory of a full range, so only 32
were in flight, and that is every fetch of a returning provider. Each also cost a call, two thread hand-offs at the source, two single
signature checks, and a request for the decided proposal to both peers.

Since `14b7c71`, up to 256 buckets share a call, whose response stops at 512 KiB. Their checkpoints are verified in batches, and 1,024 attempts run at
once. The parts were not measured separately. With 60 providers, 1 million buckets and 40,000 writes/s on one 32-vCPU machine, a provider that was cut off
for 40 s had up to 38,000 lagging buckets, and none after 15, 17 and 9 s (polled every 2 s).

| What went wrong | Fix |
|---|---|
| The first version asked for a decided proposal only after a fetch had failed. In the simulator, a Byzantine source that never answered then kept a primary behind. | Ask at once unless 16 or more buckets lag, and try a source last for 30 s after it has timed out. |
| In two of those runs, p99 of all writes was 2 to 3.6 s during the catch-up. The returning provider led buckets that it lagged in, and peers refused old entries until its next tick declared the lag. | It hands those buckets to a peer, and declares the lag at the first refusal. The hand-over was checked in the simulator; neither was timed. |
| A Byzantine primary that answered no fetch kept a peer one round behind for 30 s (seed 2159 at `7d9b6d1`). The 30 s penalty only ordered the sources, so every second fetch still waited for it, and an attempt asked for the decided proposal only once. | Rank the sources at each fetch, and ask again after each progress. With both changes, that seed passes at that commit. |

## Deferring a bulk catch-up

A returning provider's steps took up to 100 ms, and writes that had waited for it finished no sooner than its catch-up. Commit `70daaf4` has two switches that
let writes go first. Providers had machines of their own, and the load per provider of the full size. Each figure is one run.

| Variant | One provider returns after 9 s: slowest write, 3 cores | One of three distant sites returns after 20 s: last waiting write, 4 cores |
|---|--:|--:|
| **Unchanged** | 365, 626 and 639 ms | 5.3 and 6.4 s |
| At most 64 fetched ranges per step | 420, 503 and 455 ms | 7.0 s |
| No background attempt while 128 entries are queued | | 6.9 s |

Neither helped, so neither is on the main line. Of a site's time, 2.2 to 2.8 s passed before a provider had its ledger feed: it recovered its store, and only then made
two handshakes and three calls in sequence. The handshakes now overlap the recovery, and two of the calls each other.

That change was not timed alone. At full size, `7eda8e0` needed 8.8 s, although the backlog per provider is the same as in the runs above. The cause of the difference was not profiled.

## Overlapping faults

The catch-up of 200 s in [the promise check](promise-check.md) predates the batched fetches. Two runs of `52469054` repeated its faults at a smaller size: 9 providers, 60,000 buckets and 2,500 writes/s, on a busy machine.
One provider's disk was emptied at 10 s, another was cut off from 14 to 56 s, and all nodes lost power at 60 s. Lagging buckets were polled every 4 s.

| Run | The emptied provider, with 20,000 buckets | The one that was cut off | Writes |
|---|---|---|---|
| Those faults | None lagged at 13 s. | None lagged at 65 s. | All saved, in at most 3.4 s |
| A third provider also withholds until 110 s | About 4,900 lagged from 13 s on, and none at 113 s. | None lagged at 65 s. | 11,043 of 312,939 failed, and the checker found 2,747 lapsed receipts. |

So the long catch-up did not recur. A quarter of the emptied provider's buckets have the withholder as a primary, which matches the 4,900, and so did all 20 lapses that the checker printed. Those buckets have two faulty primaries.
A recovery needs both peers' reports, because either peer may be the only witness of a vote that the lost disk held, so that wait remains. The full size was not run again.
