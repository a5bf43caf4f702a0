# Saving the backlog of an outage oldest first

## Problem

After all 65 nodes had lost power for 10 s at 80,000 writes/s, 3,277 writes timed out after 45 s, while new ones took 150 ms. The target is no timeout, and a slowest write of 30 s.

A smaller run of real processes showed the same order: in every second of the recovery, the saved writes had all ages. It also saved 10,000 writes/s until the writes of the outage were gone, and 21,000 afterwards, on the same
saturated cores. A trace of each attempt in the simulator showed the causes. All are in the client. The providers' admission was a suspect, and is unchanged.

| Name | Cause | Change |
|---|---|---|
| `pause` | After two primaries had refused it, a write paused for its age, up to 4 s, outside the queue of its throttle. So the oldest writes paused longest, and a few lost that lottery until their timeout. | While the throttle limits the attempts, the pause is 50 ms, and doubles with each refusal. |
| `lookup` | Each write that had failed three times asked the ledger whether its bucket had moved, also while it only waited in the client. | Its first three attempts in a backlog count as a first pass. |
| `leader` | Retries took turns among the primaries, in the order of a window that had ended. Two thirds were forwarded. | Those three attempts go to the current leader. |
| `balance` | Each provider's queue drained by itself. A waiting write tried the others every 1 to 4 s, and passed only if one had a free slot at that instant. | After 1 s it waits in all three queues, and counts as 2 s newer at the followers. |
| `outage` | Nothing limited the attempts before the first refusal for overload. The starting providers got the whole backlog every second, and then saved it in random order. | A client of many buckets throttles providers that answer nothing, and starts slowly. |
| `expiry` | A write that had ever waited was not sent in the last eighth of its timeout, even to an idle provider. | That rule applies only while others wait. |

## Measurements

The commit "Add switches that compare the rules for a client's backlog" turns each change off by its name.

These runs had an idle 32-vCPU AMD EPYC machine without AVX-512, four at a time on separate CPUs. Six providers and three ledger nodes shared 3 cores, which saved 20,700 writes/s in a closed loop. They got half of that, and lost power for 10 s.

```sh
benchmarks/outage_recovery.py --recovery-seconds 32 -- --rate 10369 --buckets 50000 --zipf 0.8 --window 10s \
  --server-cpus 0-2 --generator-cpus 3-7 --generator-threads 4 --clients 8 --devices 8
```

No write timed out, and no run had a violation. The first series preceded `outage`, and had `share`, which [lost](#what-lost).

| First series | Slowest write, s | p99, s | The generator's CPU time per write, µs |
|---|--:|--:|--:|
| None of the changes | 34.6; 36.8; 31.8 | 24.3; 25.9; 23.0 | 426; 437; 373 |
| All | 24.0; 25.4; 28.4 | 18.6; 20.1; 17.6 | 269; 303; 252 |
| Without `pause` | 39.7; 36.5; 36.0 | 23.0; 20.7; 19.8 | 325; 277; 250 |
| Without `lookup` | 25.1; 25.8; 26.9 | 17.5; 17.7; 17.9 | 324; 301; 327 |
| Without `leader` | 29.3; 21.9; 22.0 | 19.5; 18.2; 18.8 | 321; 298; 291 |
| Without `balance` | 24.7; 25.9; 17.2 | 21.3; 18.9; 15.5 | 288; 244; 235 |
| Without `expiry` and the index of uploads | 23.8; 21.9; 20.2 | 16.0; 16.5; 16.8 | 247; 267; 268 |
| Without `share` | 23.6; 22.7; 22.0 | 16.9; 16.6; 16.2 | 264; 245; 246 |

Only `pause` has a clear gain in the slowest write. While the backlog drained, about 18,000 writes/s were saved, against 12,000 without `lookup` and 15,000 without `leader`. No write came near its timeout, so `expiry` had no effect. The first
10 s after the restart varied most, and saved under half of the capacity, which led to `outage`.

The second series has the final rules, but precedes [a fix for buckets without a quorum](bugs/stalled-buckets-throttle-healthy-ones.md). One write timed out, in the run that took 45 s.

| Second series | Slowest write, s | p99, s | Retries | The generator's cores at the outage's end |
|---|--:|--:|--:|--:|
| None of the changes | 38.9; 45.0; 33.4 | 27.2; 29.0; 24.7 | 85,000 to 103,000 | 4.2, which is all |
| **All** | 20.6; 16.8; 16.8 | 17.2; 15.0; 13.7 | 9,000 to 11,000 | 1.0 to 1.6 |
| Without `outage` | 27.7; 22.4; 22.8 | 20.3; 18.0; 18.3 | 76,000 to 90,000 | 4.2 |
| Without `leader` | 18.8; 16.9; 19.4 | 16.8; 14.7; 16.2 | 7,000 to 8,000 | 1.3 to 1.6 |

With `outage`, most writes of the backlog are first attempts, so `leader` has no gain beyond the noise. The first saves came 2 to 5 s after the restart, so the least possible was 12 to 15 s.

At 2,000 writes/s, p50 was 3.3 to 3.5 ms without the changes and 3.5 to 3.6 ms with them, and p99 5.1 to 5.9 against 6.2 to 7.6 ms. Those variants always had different CPUs. Five alternating runs on the same CPUs of a busy
machine showed no difference: a median p50 of 4.4 ms for both, and 262 against 258 µs of the generator per write.

The simulator has an outage of 7 s, four clients with a timeout of 15 s, and 450 writes/s for a capacity of 700. Each cell has the slowest write in seconds and the timeouts, for two seeds.

| Variant | Equal providers | One at half speed |
|---|--:|--:|
| None of the changes | 21.5, 106; 18.7, 114 | 22.2, 224; 21.7, 289 |
| **All** | 10.8, 0; 10.8, 0 | 11.2, 0; 11.3, 0 |
| Without `outage` | 13.3, 0; 12.2, 0 | 12.4, 0; 12.4, 0 |
| Without `balance` and `outage`, with `share`, before stragglers lost their leadership | 11.8, 0; 11.6, 0 | 21.0, 89; 20.7, 63 |
| The same with `balance` | 11.8, 0; 11.5, 0 | 13.9, 0; 13.4, 0 |

## CPU time of a backlog

Each timer of a queued append searched its connection's whole queue, which is now a set (`index`). One device with 40,000 appends on a link of 20 Mbit/s used 8.1, 8.9 and 9.3 s of CPU time before, and 7.1, 8.3 and 7.9 s after, on a busy machine.
Each slow upload that was saved also visited every operation of the client, and now visits only its bucket's. That gain was not measured.

## What lost

| Design | Outcome |
|---|---|
| Limits in proportion to the backlogs (`share`). The trace showed limits of 6 and 54 at one provider, so a limit grew with the square root of its queue, and fell by 4 for each refusal. | No gain. On real processes the slowest write took 22.0 to 23.6 s without it. Six settings in the simulator gave 11.3 to 12.2 s, against 11.4 and 12.0 s without it. It was removed. |
| A write joins another primary's queue only if the oldest there is 2 s newer, when its timer next fires | Tried only before the pause was fixed for the first refusals. With a slow provider, 53 to 109 writes timed out in the simulator. |
| The short pause only once the provider has answered | The first refusals of a flood precede every answer, so those writes still paused for 4 s. The simulator's slowest write stayed above 16 s. |
| The providers admit by a write's age | Not built. Nothing verifies an age, so every client would claim the highest. |
| The outage's throttle for every client | Not built. A device's uploads must wait in their connection, where a slow link's progress postpones their timeouts. |

## Costs and limits

- A client of many buckets tries a provider only every 200 ms during an outage, and needs a few round trips to reach its rate again.
- A refused write of a large client is repeated up to six more times before its pause reaches 4 s. A full disk is exempt.
- The order holds within one task of one client. Separate devices still have only their backoff.

`load::backlog` in the simulator and `outage_causes_few_connections_and_a_lookup_of_every_bucket` test these rules.
