# Why a decided round took 190 ms

## Problem

With one provider dead at full size, its buckets had a p50 of 190 ms, against 15 ms on one machine at low load. I expected the cause in the primaries' steps, the feed or the repair. Traces of a 64th of the writes
on [separate machines](stragglers.md#full-size) showed that nearly all of the time passed between the submission and the decision. Each row is from one run at 27,000 to 40,000 writes/s.

| The ledger's leader | Decisions/s | Submission until decision, p50 | Co-signing afterwards |
|---|--:|--:|--:|
| Lost 0.1 of its 4 cores to the hypervisor | 10,000 | 39 ms | 6 ms |
| Lost 2.4 cores, 25 s later in the same run | 3,000 | 187 ms | 9 ms |
| Lost 2.8 cores, with one provider dead | 1,100 | 256 ms | 7 ms |
| The same during the repair | 1,200 | 331 ms | 13 ms |

So the ledger had the providers' problem: a slow machine kept its leadership, while two followers lost under 0.3 cores. In that state, 4 of 12 generators also failed to create their buckets within 45 s.
The original run kept no traces, so this cause is likely for it, and not proven. With a fast leader, 0.4 took 63 ms in all, of which two intervals of 20 ms were waits for batches.

## Moving the leader

| Option | Outcome |
|---|---|
| Step down when commits are slow | Not built. An overloaded ledger would change its leader again and again. |
| Compare the nodes' steal time | Not built. It misses CPU quotas and slow links. |
| Transfer the leadership to the fastest node | Not built. It needs a new request that the rules for rejoining nodes would have to cover. A resignation already has tests. |
| **Compare how late a sleeping thread wakes up, plus the round trip to a majority** | Chosen. It does not depend on a node's role. |

On separate machines the figure was 4 to 7 ms for a node that lost under 0.2 cores, and 17 to 27 ms for one that lost 1.1 to 1.7. Leaders stepped down three times in about ten minutes of such runs.
The successor is random, and once it was the other slow node, which stepped down 11 s later. An election stalls decided rounds for about 0.5 s. An independent model-run test measured 1.1 s on a busy machine, and 3.3 s with partitioned followers.

## The waits for batches

A provider waited 20 ms between transactions, and the leader up to 20 ms between groups. A provider now saves up 100 ms of unused time, so one with few submissions never waits. For the rest, one cluster ran these settings in turn, with 240,000
new buckets each and four providers at half speed for 11 s. The hosts' noise changed between the runs.

| A provider's interval | A group's interval for each transaction in 250 ms | Small transactions verified in place | Submission until decision, p50 | p99 of all writes | The leader's user CPU, cores |
|--:|--:|---|--:|--:|--:|
| 20 ms | 20 µs | No | 22; 31 ms | 91; 128 ms | 0.92; 1.08 |
| **20 ms** | **4 µs** | **Yes** | 17; 15 ms | 78; 72 ms | 1.08; 0.96 |
| 10 ms | 4 µs | Yes | 21 ms | 99 ms | 1.12 |

Release 0.4 had 80 µs. The two changes of the second row were not timed separately. A shorter interval at the providers gains nothing, because the leader's CPU time for each transaction then limits it.

**Shorter groups cost CPU time.** Where the ledger shares saturated cores with the providers, that [probably slows all buckets](stragglers.md#costs). Separate machines are the real case, so I chose for them.
