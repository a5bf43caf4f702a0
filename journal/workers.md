# Workers and their steps

## Problem

Each shard was a task with its own batch of checks, signature, sync request and packets, and each connection another task. The [roofline](write-roofline.md) showed
that separate devices cost what they do because nothing is batched. This entry is part 3 of [the data plane](data-plane.md), as built and measured.

All figures are from idle 32-vCPU AMD EPYC virtual machines without AVX-512, by `benchmarks/compare_variants.py`. Its loads are `cN`, which is N closed-loop clients of
three providers with 4 threads each and 4 KiB blobs; `dN`, which is N new devices per second on six providers with 3 threads each; and `sN`, which is N writes per second on
60 providers with one thread each and 200,000 buckets. A run measures 3 to 5 s. Each table is from one machine, and a cell lists every run.

## What was built

| Subject | As designed | Difference |
|---|---|---|
| `ShardGroup` | One batch of checks and one signed root for all shards of a thread. The simulator runs it with 1 to 4 shards. | All shards share one signature cache, because a peer's root now covers several of them. |
| Partitions | A shard, its sockets' poll descriptor and its inbox move between workers as one object. | Devices join the partitions in turn, not by their first bucket. With one worker that makes no difference. |
| Connections | No task or timer of their own | Each has a `Waker`, and workers are inside the runtime's context. So a device's reads stayed futures, and needed no rewrite. |
| Inputs | Inboxes between partitions | Every input passes an inbox, even within a worker. That keeps a link's secret before its messages, and the buffers are swapped, not copied. |
| Load | The share of time that a worker runs | The time that it is awake, less its wait for a CPU. So a worker that blocks on index reads gets help, and one that lacks a CPU does not. |
| Syncs | The step interval replaces the store's spacing. | The store's spacing stays. It is the one place that sees all workers, and a second copy in them would do the same. |
| The first signature of a new disk | The shard's task waited for the ledger. | The worker keeps the shards' outputs, and continues to serve its connections. |

The workers' own code is 0.4% of the profile at saturation.

## Each change by itself

Each cell has the p50 in ms, and then the server's CPU time per write in µs. The first two rows are from one machine, and the third from another.

| Commit | `c1` | `c16` | `c64` | `c1024`: writes/s; µs | `d500` |
|---|--:|--:|--:|--:|--:|
| Tasks, `4b972656` | 2.0 to 2.3; 1,750 to 1,950 | 3.9 to 4.0; 1,370 to 1,390 | 7.5 to 8.0; 610 to 670 | 40,400 to 41,400; 264 to 269 | 5.1 to 5.5; 1,590 to 1,750 |
| Workers that the runtime's connections feed, `58a337ec` | 2.0 to 2.3; 1,670 to 2,010 | 8.8 to 10.2; 620 to 890 | 13.6 to 17.0; 420 to 510 | 33,700 to 36,800; 289 to 317 | 22 to 26; 710 to 830 |
| Links and devices on the workers, `0b587393`, without a step interval | 2.2; 1,620 | 4.0 and 4.2; 1,210 and 1,300 | 7.8 and 8.1; 450 and 480 | 37,400 and 38,800; 273 and 281 | 5.2; 1,220 |

So the event loop by itself gains a quarter at moderate loads, and **nothing at saturation**, where the design expected 25 µs. There, each task's step was large already.
A third of that profile is signature checks, and the rest has no cause above 10%. A journal on tmpfs was no faster. With 4,096 writes in flight, a write cost 238 µs.

## The step interval

Three rules were tried.

| Rule | Outcome |
|---|---|
| The scheduler's delay, for any single worker | Wrong. On idle CPUs it chose 4 ms for 16 clients, which is the second row above. The likely cause is that threads which wake each other often share a CPU. It applies only with `threads = 1`, as before. |
| 0.1 ms for each open round beyond 16, as designed, up to 2 ms (`0b587393`) | Wrong both ways. `c64` fell from 7,800 to 4,600 writes/s, at a p50 of 13.6 ms and 350 µs. And it never applied to `d500`, which has under 26 open rounds per provider. |
| **10 µs for each connection beyond 100 that has written in the last second, up to 4 ms** | Chosen |

No measure of load separates the two cases. Sixteen waiting clients give a provider twice the writes of 4,000 devices, and they lose throughput with each millisecond, while a device that
saves once a second does not. The number of writing connections does separate them, and it does not grow with the interval.

Spacing the steps of saturated workers did not pay either. These are two runs each of `c1024`.

| Variant | Writes/s | µs per write | One provider's steps; signatures; syncs per second |
|---|--:|--:|--:|
| **No interval** | 37,400; 38,800 | 281; 273 | 3,700; 1,440; 430 |
| Steps 1 ms apart | 36,200; 36,100 | 278; 277 | 2,350; 1,370; 430 |
| 2 ms apart, and each waits for its sync | 32,800; 35,400 | 282; 252 | 1,490; 1,270; 450 |
| No interval, and no spacing of syncs | 36,300; 39,500 | 290; 271 | 3,630; 2,000; 1,030 |

## The interval for devices

The remaining tables are with [writer authenticators](writer-authenticators.md). The chosen rule trades latency for CPU time, and applies to any number of workers:

| Load | Longest interval | p50; p99 in ms | µs per write | One provider's steps; signatures; syncs per second |
|---|---|--:|--:|--:|
| `d500` | None, and without authenticators | 5.2; 12 | 1,220 | 3,170; 1,800; 1,730 |
| | 2 ms | 10.5; 20 | 758 | 470; 455; 464 |
| | **4 ms** | 15.3; 27 and 15.1; 27 | 631 and 619 | 242; 242; 245 |
| `d2000` | None, with 3 workers | 10.7; 19 | 799 | 9,650; 2,170; 462 |
| | **4 ms**, with 2 workers | 25.4; 46 | 492 | 466; 470; 434 |

A device's p99 may be 100 ms, and its own round trip is usually longer than the 10 ms that this adds. `max_step_interval` lowers the limit.

That tripled the median against 0.3, so the rule now has 4 µs for each connection instead of 10, which gives `d500` about 2 ms. These are single runs with `max_step_interval`, on one machine.

| Version | Interval | p50; p99 in ms | µs per write | Against 0.3 |
|---|---|--:|--:|--:|
| 0.3 | None | 4.9; 10.8 | 1,709 | |
| 0.4 | None | 4.9; 11.5 | 1,173 | 0.69x |
| | 1 ms | 8.1; 15.2 | 930 | 0.54x |
| | **2 ms** | 9.2; 17.7 | 695 | 0.41x |
| | 4 ms | 14.5; 25.0 | 591 | 0.35x |

No interval has both the latency of 0.3 and half of its CPU time. The saving comes from steps that share a sync and a signature, and a write waits for two to three of them. The chosen one is the shortest that was measured under 0.5x.

## What did not raise the rate at saturation

These are runs of `c1024` on two machines, whose default settings gave 42,700 to 45,800 writes/s at 224 to 237 µs. The switches for these variants were not kept.

| Variant | Writes/s | µs per write |
|---|--:|--:|
| A shard holds appends for 1.5 ms or until it has 16, so that their checks share a batch | 44,400; 43,600 | 229; 230 |
| Syncs 1 ms apart instead of 2 | 44,800; 45,800 | 235; 228 |
| No spacing of syncs | 45,000; 44,100 | 232; 237 |
| The allocator never returns memory | 46,100 | 220 |
| 16 cached buckets instead of 256 | 46,000 | 222 |
| 3 threads; 6 threads | 41,400; 43,300 | 203; 239 |
| 4,096 writes in flight | 52,800 | 205 |

The servers use 10.2 of their 12 cores, so shorter rounds can gain at most a sixth. The rest must come from the CPU time, whose [profile](write-roofline.md) is flat.
Three threads cost a tenth less than four, which suggests contention for the journal's and the links' locks, or larger steps. That was not separated.

## All changes together

Three alternating runs on one machine. `c30379b6` also has the authenticators and the first changes to the round's state. Each cell is the median and the range.

| Load | Measurement | Tasks, `4b972656` | `c30379b6` |
|---|---|--:|--:|
| `c1` | p50, ms | 2.20 (2.18 to 2.21) | 2.15 (2.05 to 2.42) |
| | p99, ms | 3.3 (3.1 to 3.4) | 4.0 (3.5 to 4.0) |
| `c16` | p50, ms | 3.81 (3.77 to 3.90) | 3.66 (3.65 to 3.89) |
| `c64` | p50, ms | 7.44 (7.38 to 7.54) | 7.28 (7.26 to 7.51) |
| `c1024` | Writes/s | 40,200 (39,700 to 43,800) | 47,100 (47,000 to 48,100) |
| | µs per write | 270 (247 to 280) | 211 (210 to 213) |
| `s40000` | p99, ms | 76 (70 to 94) | 52 (52 to 56) |
| | µs per write | 524 (515 to 525) | 485 (484 to 491) |

The targets of 65,000 writes/s and 290 µs are **missed**. A single client's p99 is higher, for a reason that is not known. Its provider still had two workers after the buckets' creation.

## Not measured

- The tail on separate machines, where [fewer threads lost before](shard-threads.md#separate-machines). Compare the default with `min_threads = threads` there.
- The thresholds of 70% and 40%. Small steps fill a thread, so `c16` already gets four workers.
- Devices that join the partition of their bucket.
