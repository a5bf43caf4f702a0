# Pacing a provider's steps

## Problem

Sixty providers on 32 cores saved 40,000 writes/s only with a p50 of 200 to 500 ms, and fell behind at 60,000. Each of
3,540 directed links carries about 70 urgent messages per second, so a packet, a wake-up and a batch signature are rarely
shared, and a provider that steps on every packet spends its CPU on those.

All figures are single runs of 5 s on a 32-vCPU AMD EPYC virtual machine with 100,000 buckets, 60 providers and the load
generator. The host took 0 to 3.5 cores away in some runs, which moved p99 by up to half, so only large differences count.

## Options

| Option | 40,000 writes/s: p50; p99 in ms | 60,000 writes/s |
|---|---|---|
| The shard's task sleeps up to 4 ms, by the number of queued entries | 214 to 305; 564 to 803 | Falls behind at 45,000 to 49,000 (200,000 buckets) |
| The same, data on tmpfs | 89; 189 | |
| The **thread** sleeps for a 10 ms interval, and one flush follows the step's sync | 92 to 227; 214 to 735 | |
| The same, data on tmpfs | 39; 84 | |
| The same at 20 ms, and 25 ms for the higher rate, with `SCHED_BATCH` | 84; 155 | 181; 309 at 388 µs per write |
| **Interval = 6 x the thread's wait for a CPU per step, at most 25 ms** | 80 to 154; 141 to 336 | 232; 459 |
| Factor 3; factor 12 | 85; 168 and 121; 187 | 219; 512 with factor 3 |

A sleeping task saves little, because the runtime's thread still wakes for every packet. Blocking the thread leaves the
packets in the sockets, and the senders pay for no wake-up either.

The first rule also hurt where CPUs are plentiful. Three providers on 12 cores with 1,024 writes of 4 KiB in flight saved
24,100 writes/s with it and 35,400 without, because every hop waited 4 ms. Any rule that follows the queue length has
positive feedback: a longer interval lengthens the queue. So the chosen rule follows the cause, the run-queue delay in
`/proc/thread-self/schedstat`. It is zero on a dedicated machine, and a fixed interval would need tuning per load.

## What did not help

| Change | Result |
|---|---|
| A 100 µs scheduler slice for the sync thread | 110; 180 without and 113; 182 with |
| Zero-filling ahead of batches of up to 512 KiB | 86; 150, within the noise, for 655 MB/s of writes instead of 360 |
| Pinning two providers to each of 30 cores | 136; 202, with 8 cores idle |
| Fat LTO with one code generation unit | About 4% less CPU, and a build of 340 s instead of 100 s. Not adopted. |
| 128 cached buckets instead of 4,096; 75 ms instead of 25 ms for lazy messages; no allocator purging | At most 3% each, within the noise |

## What remains

About 5 of the 32 cores stay idle even when providers wait for a CPU. A sync takes about 3 ms under this load although the
device answers in 0.2 ms, because its thread sleeps and wakes 7 times; three are in series per write. On tmpfs the chosen
rule gave 47; 92. The next steps are to overlap the proposer's first sync with the followers', and to stop verifying the
proposer's vote in healthy rounds, which needs a new yield rule for a follower that later finds it false.

## Index flushes

At full size, all providers paused together for 200 to 600 ms now and then. Providers with equal load reach a fixed flush
threshold at the same time, which is the suspected and unconfirmed cause. Each flush now starts at a random 50% to 100% of
its limits, which costs about a third more flushes. No other option was tried, and the gain was not measured by itself.
