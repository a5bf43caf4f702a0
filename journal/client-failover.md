# When a client tries another primary

[client-core.md](client-core.md) describes what replaced this design.

## Problem

A paused leader should cost a write about 300 ms. A fixed timeout that short would send every write three times once the
whole cluster is slower than that, and competing proposals would go to the ledger.

## Options

| Option | Result |
|---|---|
| A multiple of the provider's own average latency | Not built. A provider that slows down gradually raises its own timeout. |
| A retry budget | Not built. A paused provider needs all of its writes retried at once, which is what a budget prevents. |
| Twice the delay of the other primary | Built. It failed under overload, as described below. |
| The same, and at least twice the median delay of all providers | Chosen. |

A provider's delay is the larger of its average latency and the time for which it has saved nothing while it had appends.
The second term reacts within one tick, before any average moves. The floor is 180 ms, which leaves a healthy leader time
for its 100 ms vote timeout and one ledger decision when a follower is paused.

## What failed

**One idle provider attracted everything.** Under overload, one of 6 providers was avoided, became idle and so looked fast.
In a single tick, the other 5 were marked as degraded and their appends moved to it, and it refused them as overloaded. The
median fixes that, because one provider cannot move it.

Three alternated runs of 3 s at 40,000 writes/s offered, on the loaded machine of
[client-append-pipeline.md](client-append-pipeline.md):

| Version | Retries per 100 appends | `Overloaded` refusals | Times that a provider was avoided |
|---|---|---|---|
| Other primary only | 18.9, 8.6, 9.3 | 4,376; 2,849; 773 | 11, 9, 7 |
| With the median | 0.8, 4.1, 1.3 | 0, 0, 0 | 2, 7, 0 |

**The first probe was a read of a bucket that does not exist.** It passed against mocks. The real provider holds such a read
for 1 s in case the ledger's feed is about to announce the bucket, so no provider would ever have passed. The probe is now a
read that names no bucket, which is refused at once. It shows nothing about the provider's disk, hence the growing penalty.

## A paused provider

On the same machine, with one client and one bucket, the first write after pausing the leader took 312 ms and the next five 38
to 46 ms. At 2,000 writes/s over 6 providers, the slowest write in the second of the pause took 361 ms in one run, and 611 ms
in another whose slowest write before the pause took 526 ms.

## Two refusals are not yet final

A lying primary and an honest one that has not seen a grant both say `Unauthorized`. So two refusals are final only after
both have been repeated for 1 s. Three are final at once, which is the usual case and took 27 ms for an append and a read.
