# Links and the registry in a network of 600 providers

## Problem

Every provider dialed every provider that had ever registered, once a second for good if it had left. Each link carried a keepalive in each direction
every 1.5 s. The ledger's registry held 4,096 providers and never shrank, and it allowed 1,024 open repairs, which is 1.7 for each of 600 nodes. So a
node's cost followed the size and the age of the network.

## Which links to keep

| Option | Outcome |
|---|---|
| Dial when a message is due, and close idle links | Rejected. The protocol treats a missing link as a failed peer, so the first write after a pause would go to the ledger and count against that peer. |
| The ledger counts the buckets of each pair | Rejected. It adds three row updates to every creation and 180,000 rows, and needs a pass over all buckets at the upgrade. |
| The store counts each peer's buckets | Rejected. It changes the store's format, and a wrong count would stay wrong. |
| **Records add partners, and a pass over the stored buckets removes them** | Chosen. Nothing is stored. A pass reads 256 buckets a second, runs only after a migration or a deletion, and ends as soon as it has seen every provider. |

Three mechanisms used any linked provider: the probe of a provider's address, a tunnel to the ledger, and the witnesses of a restart. A provider without buckets needs them too, so
each also links to the four nearest providers in each direction of the ID order. A network of up to nine providers is therefore unchanged. The poll of all
providers at startup stays, because an old copy of a disk does not know its later partners. A provider drops a peer's announced position when a link that it does not need ends, and so does not become an outdated witness.

## Placement

With random placement, a provider that holds 150,000 buckets shares one with every other. Fewer links would need restricted placement, as in copysets. That was not built.

- Neighborhoods in the order of IDs let an operator choose keys in one neighborhood. With 12 of 600 nodes in a neighborhood of 60, it holds two primaries of about 1.0% of all buckets, against 0.11% with random placement.
- Users and companies choose providers by price and latency, and repairs by capacity, so the restriction would decay.
- Links are already sparse with 60 providers, where few messages share a packet or a signature. So little is left to lose.

## Keepalives

An idle link cost 25 µs a second (100 providers on a loaded machine, development build: 1.29% of a core each with 8 links, and 1.52% with 99). That is 1.5% of a core for 599 links.
So a provider now sends 32 keepalives per tick on its idle links together, and each states when the next is due. A protocol message returns both directions to one per tick, so a link
that is in use fails as quickly as before. All links tick at the same instant, with one wake-up. TCP keepalives would need no wake-up at all, but do not detect a paused process.

## Departed providers

An offline provider without a bucket gets the status `departed` after 7 days. It leaves every list, the limit of 4,096, the scans that each command runs, and its peers' tables and disks. Its row stays, because
deleting it would let an evicted key register again, restart its incarnations, and lose its operator's stake.

The first version used the history's retention period as the delay. The replay test showed the mistake: it requires that pruning never changes the history. The delay is now its own setting.

## Repairs and permanent records

The limit on open repairs is 16 for each provider with a bucket, which equals the former 1,024 at 64 providers. The rate of 400 repairs a second stays. An operator with 10 nodes has 1.5 million buckets, which take
63 minutes to open, and an estimated 1.7 hours to copy.

A migration leaves 1.9 KB on each ledger node, which is 210 GB a year at 30 million buckets that move 1% a day. These records stay permanent.

| Option | Outcome |
|---|---|
| Keep only each bucket's last four activations | It saves an estimated half, and the growth stays linear. `continuity EPOCH` would fail for proofs that release 0.3 promised. |
| Also delete the old epochs' records | It bounds the state. But evidence of a permanent verdict, and of a fork that a device finds after a long absence, needs the record of its epoch. |
| **Keep them** | 7 KB a year for a bucket whose three copies take 900 MB. |

## 600 providers

Each row is one run of `benchmarks/many-providers/run.sh` on an idle 32-vCPU AMD EPYC machine without AVX-512: a release build, shared connections and one ledger node. Each provider has one thread and
1,500 buckets, so it shares one with 99% of the others. The first attempt could not start, because a local cluster was limited to 512 providers.

| Providers | Offered writes/s | Saved | p99 | Server CPU per write | A provider's CPU | A provider's resident memory |
|--:|--:|--:|--:|--:|--:|--:|
| 600 | 1 | 1 | 15 ms | | **0.52% of a core** | 112 MB |
| 60 | 1,200 | 1,183 | 50 ms | 2,340 µs | 4.5% | 99 MB |
| 600 | 12,000 | **8,397** | **22 s** | 3,138 µs | 4.3% | 131 MB |

The idle cost is within its limit of 1%. The cost per write is 1.34 times that of 60 providers, against a limit of 1.3, and **that comparison is not valid**: the machine was saturated. The wrong guess was 900 µs
per write. At 20 writes/s for each provider, almost every write has its own steps and syncs, so 12,000 writes/s need 28 cores even at the cost with 60 providers. No write failed, but they queued, which
changes their batching. A valid run on one machine needs at most 6,000 writes/s, and was not made. Nor was a profile taken.

The same 600 processes on a shared machine, in a development build, took its load average to 560 and starved their own ledger node, so the buckets were never created. Each node has its own session, and
with the scheduler's autogroups `nice` then has no effect. A profile of the start of 100 providers had 7 s of CPU time, mostly in TLS handshakes, which would be about 250 s for 600.

## An operator fails

`operator_failure.py` ran once on that machine, with 60 providers, 600,000 buckets and 40,000 writes/s. It killed the 10 nodes of one operator. The ledger then decided 32% of the run's rounds, or about 13,000 a second on average. The same
operator among 600 providers at 400,000 writes/s would cause 20,000.

| Writes | Saved | Failed | p50 | p99 | Slowest |
|---|--:|--:|--:|--:|--:|
| All | 1,200,344 | 0 | 41 ms | 242 ms | 621 ms |
| To the operator's buckets, after its failure | 385,982 | 0 | 119 ms | 296 ms | 621 ms |

The checker found no violation. The run ended before `repair_delay_ms`, so it had no repairs.

## A large ledger state

`measure_large_state` ran once on that machine, with three nodes on tmpfs and without the rate limit. **It reached 21 million of the 30 million buckets** in the 629 s that it had for their creation.

| Buckets, in millions | 3 | 9 | 15 | 21 |
|---|--:|--:|--:|--:|
| The highest peak memory of a node so far, MiB | 1,121 | 1,226 | 1,346 | 1,789 |
| Creations/s, for the last 1.5 million | 38,000 | 38,000 | 26,000 | 28,000 |

| With 21 million buckets | Result |
|---|---|
| A node's files | 15.9 GB |
| Restart of a killed leader, three times | 6.2, 1.2 and 1.1 s. The next commit came after 2, 0.5 and 0.45 s. |
| Rebuild of an empty node beside 2,000 decisions/s | 132 s. No submission failed. The p99 of an 8 s interval was 51 to 303 ms, and the slowest took 359 ms. |
| 20,000 decisions/s | p50 34 ms, p99 76 ms |
| Renewal of 600,000 buckets | 26 s |

Extrapolated at the steepest slope, that of the last 6 million, a node peaks at 2.6 GB with 30 million. A restart verifies at most 2 GiB, and here read it from memory, so a disk adds the time for that. A rebuild would take about 190 s.

Creation uses under 2.8 cores of a node, because applying is serial. The test's first version kept the rate limit, which admits about 10,000 creations a second from one address.
An earlier run with 9 million buckets, in a development build at a load average of 100, had a peak of 1.19 GB, restarts of 2.1 to 3.8 s and a rebuild of 248 s, and did not sustain 20,000 decisions/s.
