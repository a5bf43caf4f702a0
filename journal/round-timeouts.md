# Timeouts of a round

## Problem

Under overload, and between distant sites, healthy providers sent rounds to the ledger. That cost more CPU, which made more rounds late.
Four causes were found:

- A client's retry made a second primary propose.
- An overloaded leader silently dropped forwarded entries, whose holders then proposed them.
- All peers had one timeout, derived from the nearest follower.
- A peer stopped being slow only if its vote arrived before the ledger's decision. A peer that is farther away than the ledger never did.

## Measurements

`load.rs` in the simulator's tests runs the real client core and shards on 6 providers with CPU costs. Capacity is about 200 writes/s.
Each row offers 600 writes/s and 150 fresh reads/s for 8 s, with one rule switched off. The runs are deterministic.

| Variant | Entries saved | Rounds decided by the ledger |
|---|--:|--:|
| **All rules** | 1,675 | 1 |
| Any primary proposes what a client sends it, as a retry used to demand | 1,652 | 71 |
| Forwarded entries have the same queue limit as new ones | 1,606 | 24 |
| Timeouts do not follow the load | 1,127 | 769 |

With sites 60 to 140 ms apart, none of 1,459 rounds needs the ledger. After a pause of 2 s, a distant provider is awaited again within 7 rounds.

## Each heuristic removed in turn

The measures are those tests, the scripted schedules, and 800 random seeds, in which the ledger decided 11,393 of 22,211 rounds.

| Removed | Effect | Outcome |
|---|---|---|
| Refusing writes while both peers are silent | A leader issues receipts that it cannot honor. | Kept |
| Admitting writes up to 8 rounds behind | 6 seeds and both censorship schedules make no progress. | Kept |
| Not waiting for a slow peer | 335 instead of 401 writes are saved during a pause of 2 s. | Kept |
| Leaving a forwarded entry to a recently active leader | 11,776 ledger rounds | Kept, on weak evidence |
| The winner of a contest leads for 1 s | 11,535 ledger rounds | Kept, on weak evidence |
| Repeating a round when a link returns | None at the default interval. Load stretches that to 6 s, which a scripted test covers. | Kept |
| A follower with no waiting work steps in after four intervals instead of one | None | Removed in `d82ad75` |
| A proposer with no vote does not plan for the ledger at its first retry | None | Removed in `d82ad75` |

A second pass at `dffb165` ran the scripted tests, the load tests and the suite's seeds without each of these. None was removed.

| Removed | Effect | Outcome |
|---|---|---|
| The winner of a contest leads for 1 s; a lagging provider yields its leadership | Without either, a write waits for a returning provider's fetches. | Kept |
| A primary proposes an entry that a peer forwarded | 31 tests fail, since it is how a takeover works. | Kept |
| Leaving a forwarded entry to a recently active leader | No test failed. A new one shows a second proposer in a busy bucket. | Kept |
| A follower completes a disconnected proposer's round at once | No test failed. A new one shows that the next write is then late. | Kept |
| Expiry of the measured vote delay | No simulation failed. | Kept for [its observed cause](catch-up-limits.md) |
| A false vote tag sends the round to the ledger at once; the next round's proposal is exempt from the byte limit | No test failed. | Kept without a measurement: each bounds a delay that a Byzantine peer can cause. |

Collecting the timeouts in `timing.rs` showed that the backoff multiplied an interval that load had stretched, to 24 s of a receipt's 30. It is now at most 6 s.

## On real processes

Three runs of `9154d6e` on one 32-vCPU AMD EPYC without AVX-512, with shared connections:

| Load | Result |
|---|---|
| 6 providers, one killed, 30,000 writes/s | The ledger decides 14,500 to 14,800 rounds/s, for about 180 µs each on its five nodes together. p99 is 86, 115 and 146 ms. |
| 60 providers, 40,000 writes/s, one paused | The slowest write of the next 3 s takes 688, 675 and 632 ms. The machine is nearly saturated, so the timeouts are above their minimum. |

## A peer's stalls raised its own timeout

A peer's timeout was twice its mean delay plus four deviations, as in TCP, and a takeover waited twice that. A provider that stalled often thus made
its peers wait 800 ms for it. The estimate now falls to any lower sample at once and rises slowly, so it shows distance. A takeover adds it once.

Eighteen providers with 3 cores each took 12,000 writes/s on shared connections, which is the load per provider of the full size. Each cell is the slowest write
of a fault of 9 s, in one run.

| Estimate | Killed | Paused | Stopped for 400 ms of every 500 |
|---|--:|--:|--:|
| Mean and deviation (`89434b2`) | 196 ms | 483 ms | 1,190 ms |
| **Recent minimum** | 181 ms | 455 ms | 483 ms |

The second build also had the limit on fetched ranges of [catch-up-limits.md](catch-up-limits.md). The simulator showed no gain from the estimate alone, since without
CPU costs a provider clears its backlog at once. A minimum vote timeout below 100 ms was not tried: a healthy p99 was already 60 to 90 ms on those machines.
