# A slow primary off the critical path

## Problem

A round waited for its third vote for 100 ms beyond that peer's usual delay, and a slow provider kept leading a third of its buckets. So one that was delayed by 300 ms gave its buckets a p50 of 308 ms, and a dead one 15 ms.
The ledger's deprioritization needed 15 to 20 s of missed rounds, which a provider that is merely slow never has. [The protocol's README](../crates/bucketlog-protocol/README.md#stragglers) has the resulting rules.

## Design

| Question | Choice | Rejected, by reasoning unless a measurement is named |
|---|---|---|
| What is slow? | A vote that is late against the round's first vote, and against the distance of three quarters of the peers | A fixed delay cannot tell a slow provider from a distant site. Comparing only the two followers would send a bucket with two primaries in one site to the ledger. |
| Who measures? | All shards of a provider together, with one sample per peer in each 20 ms | A shard alone has under one sample a second. Sampling every vote would favor the periods in which a peer is fast. |
| A vote that never comes | It counts as late. | A slow disk's votes are never sent, because their round has ended by then. |
| Who moves the leadership? | The slow provider, once a third of its peers have told it | To a slow provider every peer seems slow, so it cannot know by itself. A client cannot tell a slow leader from a slow follower. |
| How long does a hedge wait for a straggler? | The ledger's delay times the straggler's share of timely votes | At first it did not wait. At full size the vote then won 47% of the hedges, and 10,000 decisions a second saturated the ledger's leader. With 40% of the chosen wait, there were 8,700 decisions a second instead of 5,500 to 5,900, and p99 was 97 ms instead of 72 to 78. |
| A large blob at a provider that defers | It forwards the blob and answers. | At first it refused those too. On overloaded links, some were then uploaded ten times, although some of those refusals were for overload. |
| Networks of three or four providers | No hedges | One slow provider would send most rounds to the ledger. |

The budget at first covered only the ledger's capacity. An independent test showed that [the fees could exceed the providers' income](bugs/distant-provider-burns-peers-earnings.md).

The two new messages needed version 3 of the link protocol. A link to a provider of 0.4 omits them, so that provider is hedged but never defers.

## One machine

```sh
benchmarks/faulty_providers.py target/release/bucketlog-bench --providers 12 --buckets 10000 --rate 1500 dead delay-80 delay-300 starved slow-disk
```

The builds alternated three times on one 32-vCPU machine without AVX-512, whose host took much more time during the first and the third run of the new build. That build is `a9084493`, which has a switch for each change, and groups of 20 µs
where the final one has [4](slow-ledger-leader.md#the-waits-for-batches). A cell has the p50 and then the p99 of the faulty provider's buckets in each run, in ms. No run had a violation.

| One of 12 providers | `d1672916` | With the changes |
|---|--:|--:|
| Is dead | 14, 16, 16; 41, 42, 38 | 9.2, 8.7, 9.1; 32, 22, 22 |
| Is delayed by 80 ms | 86, 88, 86; 177, 196, 202 | 10, 10, 11; 56, 35, 46 |
| Is delayed by 300 ms | 308, 309, 309; 783, 759, 732 | 10, 11, 11; 33, 30, 32 |
| Is stopped for 50 ms of every 100 | 7.3, 8.5, 7.1; 56, 59, 73 | 7.5, 8.1, 14; 38, 26, **80** |
| Takes 50 ms longer for each sync (the old figures are of the new build, switched off) | 95, 97, 95; 215, 214, 233 | 11, 11, 12; 48, 36, 40 |

In the third run of the stopped provider, the other buckets' p99 was 72 ms too. Three later runs with the final settings had 7.8, 9.1, 8.1; 29, 30, 27 for the dead provider, and 10, 11, 9.8; 32, 58, 44 for 80 ms.
Each change's own gain shows when only it is switched off:

| Without | Fault | Without it | With it |
|---|---|--:|--:|
| Hedges | Delayed by 80 ms | 86, 85, 86; 139, 123, 143 | 10, 10, 11; 56, 35, 46 |
| Deferral | Delayed by 80 ms | 12, 11, 12; 188, 180, 206 | The same |
| A provider's saved-up time for submissions | Dead | 13, 13, 17; 47, 38, 48 | 9.2, 8.7, 9.1; 32, 22, 22 |
| The resignation of a slow ledger leader | Dead, and the first ledger node is stopped for half of the time | 9.5, 8.7, 10; 61, 59, 65 | 9.8, 8.3, 13; **60**, 33, **65** |

So hedges set the median and deferral the tail. The resignation showed a gain in only one run. Its 5 s of samples and its election may have reached into the measurement, which began after 7 s.

## Full size

One machine cannot answer these, because its 60 providers share a disk and the ledger's cores:

1. Why does a round that the ledger decides take 190 ms at full size? [Its leader was slow.](slow-ledger-leader.md)
2. With four providers at half speed, do hedges and deferrals bring p99 within four times p50, and does the ledger carry them?
3. Does p99 stay steady with blobs of 4 to 256 KiB, and does a backlog drain after every node has lost power?

The cluster had 60 providers with 3 vCPUs, 5 ledger nodes with 4, and 12 generators with 6, all with AVX-512. There were 3 million buckets, Zipf 0.8 within each generator, windows of 10 s and a repair delay of 25 s. The runs after the first
wrote only to 180,000 or 240,000 further buckets, and the one with large blobs had a new network of 180,000. Both builds ran once on the same machines, the old one first. The new one lacked only the limit by income and the client's
[shared handshakes](shared-handshakes.md). The hypervisors took over a core from several providers in most runs. No run had a violation or a lapsed receipt.

| | Load | `d1672916` | With the changes |
|---|---|--:|--:|
| | 40,000 writes/s: p50; p99 | 16; 125 ms | 15; 81 ms |
| T2 | The same, with four providers stopped for half of the time | 16; 103 ms | 16; 89 ms |
| T3 | One provider is dead: p50 of its buckets; of the others | 63; 15 ms | 43; 15 ms |
| | The same: p99 of its buckets; of the others | 273; 187 ms | **488**; 103 ms |
| T4 | All nodes lose power for 10 s at 80,000 operations/s: timeouts; the slowest write | 0; 29.7 s | 0; 27.3 s |
| T5 | 40,000 writes/s of 4 to 256 KiB for 32 s: p50; p99; p99 in the worst second after the warm-up | 42; 562; 3,269 ms | **52**; 297; 790 ms |
| | Decisions a second in the first, the second and the last row | 89; 22; 871 | **4,500; 6,600; 7,000** |

**The old build did far better here than in the runs that set these targets,** which had a p99 of ten times the p50, 3,277 timeouts and a p99 of 16 s. This outage had no deletions, migrations or earlier failures. And all generators used to place their
buckets alike, so their busiest buckets shared three providers. With that placement, an earlier build with these changes also reached a p99 of 22 s with large blobs: those providers had up to 1.8 times the average load.

Earlier builds on two other sets of machines gave these figures:

| Build | T2: p50; p99 | T3 | T4 |
|---|--:|--:|--:|
| Hedges and deferral, with a [slow ledger leader](slow-ledger-leader.md) | 27; 479 ms | 467; 24 ms | |
| With its resignation, and groups of 20 µs | 17; 91 ms | 66; 14 ms | 0; 31.4 s |

## What stands in the way

[The third table](time-budget.md#the-third-table) has the phases.

| Target | Figure | Obstacle |
|---|--:|---|
| T2: 4 times | 5.7 times | A decided write takes 45 ms: 14 for the first vote and the wait before the hedge, 19 for the decision, and 4 for the co-signatures. Over a tenth of the writes are decided, so p99 is about their p90. Writes that touched only undisturbed machines, which may include the four stopped ones, still had 4.8 times. |
| T3: 2.5 times | 2.7 times | The decision's 19 ms are three times the sum of its two round trips and its sync. The leader spends about 0.6 ms of CPU time on a transaction, so each provider may send only 50 a second. A stream of submissions in place of one signed call each is the next step. |
| T4's goal of 20 s | 27 s | In the run of 31 s, nothing was saved for 19 s: the outage, the start, and the ledger's restart. The backlog then took 12 s. |

## Costs

| Cost | Figure |
|---|---|
| Ledger load on machines with noisy hosts | 11% to 17% of the rounds are submitted. Their fees are at most a tenth of a provider's income. On one idle machine, at most 0.01% were. |
| Time with two copies | A hedged write has two copies when it is saved. The third follows by the straggler's delay. With large blobs, one provider was behind in up to 464 buckets. |
| Deprioritization | Hedges count as absences, so a provider that stays slow is deprioritized after about 20 s. |
| A refusal | A provider that defers keeps an append that it has refused, which [needed a new refusal](bugs/deferring-primary-saves-refused-append.md). |
| Three providers, 8,192 writes of 4 KiB in flight | 59,500, 55,500 and 56,900 writes/s at 179 to 192 µs each, against 59,500, 49,400 and 58,900 at 182 to 203 µs |
| One client at a time: p50 | 2.08, 2.08 and 2.30 ms, against 2.10, 2.08 and 2.00 |
| 60 providers that saturate one machine, without a fault: p99 | 54, 75 and 58 ms with the final settings, against 45, 75 and 56 |
| The same with four faulty providers (P17): p99 of the other buckets | 119, **211** and **1,363** ms, against 129, 134 and 120. The machine waited 165 s for its host in the last run, and at most 22 s in the others. With groups of 20 µs it was 558, 120 and 529 ms against 157, 177 and 185, and the two bad runs again had the longest waits. So a cost is likely, and its size is unknown. The ledger's CPU time per write rose from 80 to 102 µs in the quietest run. |

Three distant sites were checked only in the simulator, where no round needs the ledger.
