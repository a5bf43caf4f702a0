# The company's daemon

## Problem

A company needed a daily renewal, an hourly rebalancing and one audit job for each of 60 providers, and nothing disputed for a user who was offline. One daemon must replace them within a budget,
and pay nothing twice if it is killed or started twice.

## Paying once

Renewals and sign-ups raise a value to a minimum, so they can be repeated. An audit cannot: each has new random challenges. A second daemon would also double the day's moves.

| Option | Outcome |
|---|---|
| A lock file | Rejected. It does not cover a second machine, which is why a company would start a second daemon. |
| Derive the challenges from the date | Rejected. A challenge names a checkpoint, and two daemons read different ones. |
| One leader, elected on the ledger | Rejected. A paused leader still acts after its lease, and a restart has to wait for it. |
| **A lease on the ledger for each slot of a job** | Chosen. It is one row per account and job. Whoever gets it runs that slot, and nobody renews or releases it. |

So a slot runs at most once. An audit is planned before its lease is taken, because planning is free and takes 15 s, and the plan is stored right after it. A daemon that is killed between those two steps, or during
a batch of moves, skips that slot.

## The budget and the statement

A local count of the spending is lost with the disk, and misses a second daemon. The statement needed the ledger to record payments anyway, so the budget reads today's row of it.
A process also reserves what it is about to pay. Two processes do not see each other's reservations, so they can exceed the budget by one payment.

The ledger keeps totals per account, day and kind, and no single payments: a renewal of 3 million buckets is 3,000 transactions. Every change of a balance goes through one function, and the seeded market test
checks that each account's days lead to its balance.

## Receipts

The first version would have burned a deposit for each honored receipt. Only a reader could ask a primary for a proof, so the company could only dispute and lose. A payer or manager may now ask for the proof of an entry by its ID,
which it knows only from a receipt. It gets the header that it already has, and no blob.

## Through shortened terms

`benchmarks/many-providers/account_daemon.py` ran three times at a large size, with one ledger node, 1 minute of retention, no rate limit and nearly empty buckets. The 32-vCPU machine was shared, at a load average of 55 to 180,
and the ledger got about one core. So the rates are a quarter of those of an idle machine. **No run with 3 million buckets finished.**

| Buckets, providers, term | Nodes | Outcome |
|---|---|---|
| 3 million, 30, 15 min | d1672916, release | Stopped after 606,000 renewals. At 3,500 to 5,000 a second, a pass would have taken longer than half a term. One listing took 48 s. |
| 3 million, 30, 20 min | The same | Stopped 2 minutes before the first terms ended. [Pruning saturated the ledger](ledger-growth.md#the-pace-of-pruning), and no renewal succeeded for over 2 minutes after the first 219,000. Before that, another experiment had overloaded the machine for 3 minutes, in which 178 writes timed out. |
| 1 million, 20, 15 min | With both fixes below, development | Stopped for lack of disk space after 2.3 of 3 terms, so the history was not checked. 2.96 million renewals and 22,000 moves. |

In the third run a provider died, and its 150,000 buckets were repaired. The ledger was down for 51 s during a renewal, and the daemon was killed during another. 21 of about 61,000 writes timed out after 45 s, all in that outage.
The daemon's peak memory was 217 MiB. No listing showed an expired bucket, and no logged error of a write named its term. Once the margin was only 41 s: the first pass ran beside the repairs, at 3,000 renewals a second. By its rate it ended 30 s
before that term did, but the next listing came too late to prove it. At every other time, the listings prove that no term had ended.

An earlier trial with 20,000 buckets and terms of 100 s did finish, with the same faults: no bucket had less than 14 s left, all 30,383 writes were saved, and the checker found no violation.

The runs led to three changes:

| Change | Its own gain |
|---|---|
| A term counts from the renewal of its chunk. It counted from the start of the pass, so two passes had to fit into one term, and now one must. | Found by calculation from the first run, and not measured alone. With terms of 60 days it does not matter. |
| Pruning is paced by its scans. | Renewals continued throughout the third run. |
| The node prefetches the six sparse rows that a renewal reads. Point reads were 54% of its profile, mostly of absent rows. | A follower's CPU time for 600,000 renewals fell from 42.7 to 39.5 s, and the time from 79 to 38 s. Each is one run of a development build on the shared machine, so the second figure is unreliable. |

A bitmap of the tables that have no row would avoid most of those reads in a benchmark. It was not built, because in an old network every table has some.

What remains:

- Half of the ledger's time in a pass goes to queries. The daemon has each bucket quoted twice, once for its budget and once in the SDK, and scans all agreements three times in each interval.
- A listing starts over if one page times out.
- 25 of 22,000 moves were aborted because their destinations had not co-signed within the seal's 3 s. The cause was not traced. The buckets stay where they are.
- An audit is inconclusive if one of its buckets moves between its plan and its challenge.

## 3 million buckets on an idle machine

Does the daemon keep 3 million buckets paid through three terms, with those three faults? The shared machine lacked the CPU time and the disk space, so one idle machine of 32 cores is the smallest that can answer it.

**With terms of 9 minutes it does not.** The run was `account_daemon.py DIRECTORY 20 3 3000000 540` with a release build of `c43b5242`, on an AMD EPYC virtual machine with AVX-512. I stopped it after 1.8 terms, when terms had ended
in both and the disk was nearly full. So the daemon was not killed, and the history was not checked.

| Seconds | Event |
|--:|---|
| -210 | The first buckets are created, and their terms start. |
| 136 | A provider dies. |
| 410 to 419 | Four writes are refused because their buckets' terms have ended. |
| 455 to 513 | Ten providers restart in turn, because I moved their data to tmpfs. Nine others had it there from the start. |
| 542 to 576 | The ledger is down. |
| 710 to 930 | Four of five listings show an ended term, at worst by 70 s. |
| 950 | No bucket has less than 20 s left. The daemon has made 6.47 million renewals and 54,058 moves, none of which failed. Its peak memory is 427 MiB, and the nodes' files take 45 GB. |

One of about 29,000 writes timed out, on a bucket of the dead provider that was being repaired. One renewal was rejected because its cost exceeded its `max_cost` by 0.001%.

The daemon renewed about 11,000 buckets a second, so a pass over all of them takes about 270 s, which is half of this term. The likely cause follows from the code, and was not confirmed for single buckets: a pass lists the buckets with less than half a term left once,
and orders them only into two classes of urgency. A bucket that barely misses that list waits for the whole pass and the interval. So **a pass and the interval must fit into half a term**, not into a whole one as the table above says.
With terms of 60 days, that leaves a margin of several thousand times. A run with terms of 20 minutes would test it, and needs about 70 minutes and 70 GB.
