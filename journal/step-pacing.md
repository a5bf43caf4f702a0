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
| Interval = 6 x the thread's wait for a CPU per step, at most 25 ms (since replaced) | 80 to 154; 141 to 336 | 232; 459 |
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

## The order within a step, and a stable interval

These are single 5 s runs at 40,000 writes/s with 200,000 buckets, on idle 32-vCPU AMD EPYC (Zen 3) virtual machines. Each table
is from one machine. The variants are in the commits "Add switches that compare the orders of a paced step" and "Add switches that
compare pacing rules, and a trace of each step".

| Order within a step, each added to the one above | p50; p99 in ms |
|---|--:|
| Sign before the sync and again after it | 106; 185 |
| Sign once, after the sync | 91; 156 |
| Block the thread during the sync, so that packets do not wake it | 82; 149 |
| **Handle the co-signatures that arrived during the sync** | 96; 196 with 1.2 cores of steal time. With early replies, 81; 146 against 86; 159. |
| Send replies before the sync, and handle earlier co-signatures during it | 69; 136. On another machine 70; 112 against 67; 106, so not adopted. |

The first guess for the remaining latency was the sync thread's wait for a CPU. `SCHED_FIFO` or a short slice for it, and
`SCHED_BATCH`, `SCHED_IDLE` or nice 10 for the shard's thread, all gave a p99 of 150 to 170 ms against 148. A trace of every step
showed why. Of a mean cycle of 15.7 ms, the sync took 1.7, the waits for a CPU 1.4, and **the pacer's own sleep 7.6**. One
provider's mean cycle was 11.6 ms and another's 22.5, and a write waits for five cycles at three providers.

The wait per step grows with the step's length, so the old rule had a loop gain near 1, and each provider's interval drifted. The
ratio of waiting to running does not grow with the step.

| Interval | Cycle: p10 to p90 in ms | p50; p99 in ms |
|---|--:|--:|
| 6 x the wait per step, with the old order | 8.8 to 17.2 | 79; 135 |
| Fixed at 11 ms | 11.3 to 14.4 | 78; 180 |
| 20 ms x the ratio of waiting to running | 8.1 to 13.4 | 64; 107 |
| 30 ms x the ratio | 9.4 to 14.7 | 67; 106 |
| 45 ms x the ratio | 9.9 to 15.8 | 68; 105 |

The result hardly depends on the factor, and 40 ms was chosen. With the old rule at 40% of its interval, 4% to 8% of the rounds
timed out to the ledger in four of five variants, and latency was several times higher.

## Separate machines

Pacing does not help a provider that has its own cores. These are single 5 s runs with 30 providers on 4-core AMD EPYC virtual
machines at 60,000 writes/s, before the changes above.

| Variant | p50; worst generator's p99 in ms | Provider's cores; frames/s |
|---|--:|--:|
| **No pacing, 4 threads** | 35; 96 | 1.5; 9,700 |
| At least 5 ms, or 10 ms, between a link's frames | 37; 103 and 47; 107 | 1.6; 5,100 and 2,800 |
| A step every 3 ms, or every 10 ms | 50; 114 and 88; 175 | 1.3 and 1.1 |
| One thread, with an interval of at least 6 ms | 63; 169 | 0.75; 3,700 |

The tunnels took 0.5 of a core, and the host took up to another from some machines. With 1 or 2 threads and no minimum interval,
the rate fell to 54,000 and about 20% of the rounds went to the ledger.

## What remains

About 6 of the 32 cores stay idle. Shorter intervals use them, but lengthen the tail more than they shorten the median.

## Index flushes

At full size, all providers paused together for 200 to 600 ms now and then. Providers with equal load reach a fixed flush
threshold at the same time, which is the suspected and unconfirmed cause. Each flush now starts at a random 50% to 100% of
its limits, which costs about a third more flushes. No other option was tried, and the gain was not measured by itself.
