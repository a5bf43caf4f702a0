# The cost of refused devices

## Problem

With [the admission controller](admission-controller.md#result), 750 sessions per second, which was 3.75 times the capacity, saved only 22% to 26% of it. Latency was not normal 20 s after the peak.
The requirement at three times the capacity is 85%, with a recovery within 10 s.

All runs use the load of `benchmarks/device_overload.py`, with three providers on **one core**. The five ledger nodes either *share* that core, or have a *separate* one. A script sampled each thread's CPU time and
the providers' metrics. It prepared the devices' state on several cores, and pinned the nodes when the load began. Each figure is one run.

## Where the time goes

These runs of `d1672916` had a shared ledger and four cores for the generator, on a busy Intel machine with AVX-512. The capacity was about 280 sessions per second. CPU times are in percent of a core.

| Load | Writes/s | Connections/s | Workers | Providers' listeners | Ledger | Generator | Generator's descriptors |
|---|--:|--:|--:|--:|--:|--:|--:|
| 250 sessions/s | 2,000 | 275 | 42 | 15 | 14 | 72 | 1,750 |
| 750, after 25 s | 1,900 | 5,500 | 32 | 38 | 26 | 220 | 1,100 |
| 1,300, after 10 s | 1,700 | 6,700 | 31 | 35 | 31 | 250 | 965 |
| 1,300, after 25 s | 130 | 1,700 | 2 | 22 | 75 | 300 | 20,000, its limit |

There were three separate effects.

1. **The collapse began in the generator.** It fell behind, and ran out of descriptors. Its devices then failed to connect, took two such failures for a possible migration, and asked the ledger, which took three
   quarters of the shared core. The workers were idle. [The final runs](#result) of that commit show the same order on an idle machine with six cores for the generator, so what limits the generator is not only CPU time, and was not found. A tenth of the generator's time was a P-384 key share that rustls added to each
   `ClientHello` and no server used. X25519 now precedes that group, and its share is part of the hybrid one.
2. **Refusals took up to a third of the core.** One costs 40 to 50 µs, and a refused device caused about nine. More than half of that time is in the kernel, and the rest of the profile is flat.
3. **The backlog delayed the recovery.** Each refused device keeps trying for 23 s, and had the same chance as one that arrived after the peak.

A shared ledger also grows with the offered load, because a tenth of the devices look up their bucket, at about 2 ms each. Slow fresh reads added 20 to 30 queries per second.

These guesses were wrong. Handshakes were not wasted: their number matched the saved sessions. Repeated appends were rare, with under 400 in a run. No time went to requests whose client had given up, since those never got a connection.

## Options

These runs had a peak of 45 s, on an idle 32-vCPU AMD EPYC machine without AVX-512, four at a time. The commit "Add switches that compare the rules for refused devices" has the providers' variants.
The capacity, with a p99 of at most 250 ms, was 175 sessions per second with a shared ledger and 330 with a separate one. The peak was three times that, and the later load half of it.
Each cell has the saved writes per second, the refusals per second, and the time until p99 was normal.

| Variant | Shared ledger: 1,400 writes/s | Separate ledger: 2,640 writes/s |
|---|--:|--:|
| One gate, which closes at steps of 15 ms | 1,858; 3,231; 15 s | 2,232; 7,209; 17 s |
| The same, with a backoff of 4, 8 and 16 s instead of 2, 4 and 8 s | 2,128; 1,866; 10 s | |
| Refused addresses pass a second gate, which closes at 10 ms | 1,696; 3,004; 9 s | 1,886; 7,080; 9 s |
| The same, and a closed gate keeps half of its recent rate for first attempts | 1,740; 2,950; 9 s | 1,865; 7,042; 9 s |
| That share, with both gates at 15 ms | 1,909; 2,772; 8 s | |
| That share, with gates at 15 and 10 ms and the longer backoff | 2,073; 1,757; 8 s | |
| **Gates at 25 and 10 ms, without a share** | 1,829; 2,829; 8 s | 2,300; 6,576; 9 s |
| Gates at 25 and 15 ms, with the longer backoff | 2,138; 1,752; 8 s | |

No receipt lapsed. The rate can exceed the capacity, because the capacity has a bound on latency, and a device that has waited sends several writes in one round.

- **The second gate shortens the recovery**, and costs 9% to 15% of the rate, because fewer writes share a round. About 8 s is the minimum while a backlog remains, since the sessions of the peak last that long.
- **The threshold of 25 ms regains that rate.** A saved write then takes about 200 ms instead of 150 during an overload.
- **A longer backoff gains 15% to 19%.** The chosen one is 2 s and then 10 s, each with a jitter down to half. One of 16 s would let a whole append time out without an attempt, and a first delay of 4 s would punish a brief overload.
- The share gained nothing. At 75% it slowed the closing so much that appends were refused.

The provider recognizes a retry by its address, so the protocol is unchanged. It lists an address for 30 to 60 s after its first refusal, or until it is admitted. In a lasting overload a device therefore
competes as a first attempt about once a minute at each primary. Devices behind one address share that state.

## Result

These runs compare `e97b09be` with `d1672916`, and so include the other changes between them. The machine was of the same type. Each had a peak of 60 s and 20 s after it, and two runs of each commit shared the machine, on separate CPUs.
With a separate ledger, the capacity rose from 330 to 360 sessions per second, which is 2,880 writes. Both commits got three times that. The equivalent command is:

```sh
benchmarks/device_overload.py --normal-rate 180 --peak-rate 1080 --recovery-seconds 20 -- \
  --providers 3 --server-cpus 0 --ledger-cpus 2 --generator-cpus 3-7
```

| Load | Measurement | `d1672916` | `e97b09be` |
|---|---|--:|--:|
| 1,080 sessions/s, separate ledger | Writes/s | 2,039; 2,385; 2,386 | 2,041; 2,304; 2,338 |
| | Share of 2,880 | 71%; 83%; 83% | **71%; 80%; 81%** |
| | p50 of the saved writes, ms | 5,269; 6,656; 6,128 | 207; 199; 200 |
| | Time until p99 is normal | Over 20 s in each | 9 s in each |
| | Lapsed receipts | 0 | 0 |
| 750 sessions/s, shared ledger, one run | Writes/s; time until normal; lapsed receipts | 920; over 20 s; 5 | 1,397; 8 s; 0 |
| Three times the capacity for 30 s, with 28% reads on shared connections | Share of capacity | 95%; 88% | 95%; 91% |
| | Rounds decided by the ledger | 0.04%; 0.06% | 0.08%; 0.08% |
| 500 sessions/s on six providers | p50, ms | 14.5; 14.7; 14.5 | 9.7; 9.6; 9.0 |
| | p99, ms | 26.0; 26.0; 24.9 | 18.7; 18.0; 17.3 |
| | Server CPU time per write, µs | 602; 640; 593 | 762; 756; 690 |

The recovery and the receipts meet the requirement. **The rate misses 85%, and is no higher than before with a separate ledger.** The earlier commit's generator ran out of descriptors in every run, which halved its refusals,
and its saved writes had waited for seconds and so shared rounds.

The refusals stand in the way. The listeners used 42% to 44% of the core for 6,300 to 6,600 of them per second, against about 19% at capacity, and the workers got 46% to 48%. Each excess session still causes eight, where the backoff explains
under six. The rest probably come from admitted devices, whose writes take over 180 ms and so try the other primaries. That was not counted. With two refusals per excess session, which is the least that distrusts one primary, they
would take about 7% of the core.

## Not built

| Option | Reason |
|---|---|
| A handshake that times out counts as a refusal | Its timeout of 5 s already limits a device as much as the backoff does. |
| A refusal without a task, from a peek at the accepted socket | It would be a second path through the listener. The estimated gain is a third of a refusal's cost. Boxing the handshake's large values lowered `memmove` from 10% to 2% of the listener's time. |
| A pause in accepting after a refusal, so that refusals share a wake-up | The listener ran 2,700 times a second for 5,900 connections. A registered socket wakes the thread during such a pause too. |
| One limit instead of the mailboxes' semaphore and each shard's queue limit | They bound different memory, and neither refuses by load. Merging them would delete no code. |
