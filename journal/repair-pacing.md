# The pace of an evacuation

## Problem

While the ledger moved the buckets of one of 60 providers under 40,000 writes/s, the p99 of all other buckets rose to between 0.3 and 3.7 s. P17 allows 1.5 times the 46 to 51 ms without a fault.

Those writes wait for a CPU, and for no queue of the repairs. All nodes share one machine, on which a provider [lengthens its steps](step-pacing.md) with its wait for a CPU. The ledger opened 400 repairs a second
at any latency. They add about 55 µs to each write, or 6 ms for each repair, to the 45 µs of the degraded rounds. The run queue grew from between 36 and 55 threads to about 70, and the time waiting for the disk did not grow.

A repair's profile is flat. By the code it has four or five ledger transactions (seal, activation, confirmation, challenge answer and supply reports), a dozen ledger reads, several fetches, and three lookup files with two syncs each.
On a machine without spare CPU time it also feeds back: a complete copy repeats its fetch and its `Ready` until the seal, and each `Ready` costs two ledger reads. There, writes to affected buckets took up to 12 s.

On 60 separate machines, 420 repairs a second raised the other buckets' p99 only from about 230 to 261 ms, on hosts that took CPU time from the providers. The affected buckets had 892 ms.

## Options

`benchmarks/faulty_providers.py BENCH evacuation` has 200,000 buckets and measures 7 s. These are all runs of one binary with [switches](slowest-writes.md#method), on an idle 32-vCPU machine without AVX-512.
The host took 6% to 10% of the CPU time in the runs marked *. The repair rates are estimated from the growth of the ledger's history, at 2.8 KB each.

| Variant | Repairs/s | Other buckets: p50; p99 in ms | Affected: p99 | Server CPU per write, µs |
|---|--:|--:|--:|--:|
| No fault | | 30; 51 and 34; 72 | | 467; 452 |
| A step of 32 repairs every 80 ms | 400 | 131; 369 and 123; 339 | 671; 540 | 569; 563 |
| The same without lookup files | 390 | 135; 436* | 698* | 532* |
| 3 ms more for each open repair, of at most 32 | 200 | 105; 274 | 429 | 553 |
| **10 ms more** | 130 | 57; 106 | 180 | 530 |
| The same, with supply reports every 1 s instead of 100 ms | 130; 110* | 56; 108 and 78; 185* | 184; 293* | 527; 502* |
| That, without lookup files | 140 | 47; 82 | 152 | 524 |
| 20 ms more, with those reports | 95* | 74; 138* | 236* | 496* |
| A step only when no repair is open | 45 | 40; 71 | 132 | 511 |

The rule needs no new state, and follows the whole path of a repair, the ledger included. Its lowest rate is 80 a second. Buckets of the intended mean size, 300 MB, cannot be copied at over about 40 a second by
59 providers, so it delays only the repair of small ones. Wide-area links and stalled repairs lower the rate too, although they show no load.

| Not built | Reason |
|---|---|
| A destination starts one copy at a time | It cannot tell a repair from a manager's moves, and a queued repair would reach its timeout of 30 s. |
| An interval without an upper limit | Long copies would count as load. By arithmetic, 300 MB at 10 MB/s each would be repaired 2.4 times more slowly. |
| Counting only young repairs | It needs a further table of the ledger. |

## Result

These are three alternating runs of each commit on another such machine, and one run of each at 1,000 writes/s. The later commit also has other changes.

| Measurement | `d1672916` | `35c28529` |
|---|--:|--:|
| Other buckets' p99, ms | 722; 389; 240 | 115; 101; 112 |
| Affected buckets' slowest write, ms | 1,956; 1,061; 723 | 358; 308; 303 |
| The history's growth, KB/s | 1,385; 1,337; 1,351 | 547; 565; 542 |
| At 1,000 writes/s: other buckets' p99, ms | 78 | 36 |
| At 1,000 writes/s: the history's growth, KB/s | 686 | 328 |

So **repairs also run at only half their former rate on a nearly idle network**, about 190 a second.

## What stands in the way

**P17 is still missed on one machine, at about 2.2 times.** The degraded rounds and 45 repairs a second alone give 1.45 times, so no useful pace meets it there. The machine is
close to saturation, so each addition counts. The lookup files are the largest single part, with about 25 ms. They remain because devices and `ledger resume --accept-data-loss` rely on them. One journal record and one ledger call for a step's
buckets would be the next change, and needs a new format.

The wrong guess was that the supply reports, with up to 600 transactions a second, were a large part.

## The ledger's scans of tombstones

A profile of the ledger's nodes during a repair showed one part that grows: 10% of their time was in the scans for [awaited supply reports](bugs/repair-scans-resolved-answers.md), which passed the tombstone of every earlier answer.
The table shows `scenario repair --scale 0.2`, with 10,004 buckets and debug builds. Each pair ran at the same time, at a load average of 70 to 330.

| Measurement | Without a cursor | With it |
|---|--:|--:|
| CPU time of the five ledger nodes, s | 357; 389; 344 | 328; 346; 301 |
| Duration of the repair, s | 120; 96; 116 | 119; 92; 115 |
| Other buckets' p99, ms | 27,646; 428; 573 | 25,994; 199; 519 |

The first pair met the highest load. Both of its runs ended with violations, whose kinds were not recorded; their slowest writes took 45 and 55 s.

The ledger needs about 10% less CPU time, but **the repair is no faster, and the targets for the p99 are still missed**. On a busy machine it runs at 83 to 109 buckets a second, which is near the pace's lowest rate.
A higher pace raises the p99, as the options above show. The rest of the profile is flat.
