# Measuring with real devices

## Problem

The load generator put all simulated users on one `Client`. They shared connections and verified signatures, and skipped the stored
state. The figure of 40,000 writes/s therefore said nothing about handshakes, ledger calls and idle subscriptions, which are what 3
million separate devices cause.

## Design of the generator

| Question | Chosen | Rejected |
|---|---|---|
| Where a returning device's state comes from | A real earlier session with one write, before the load | Writing the state directly would couple the generator to the SDK's format. A small pool of reused devices would keep the providers' caches warm. An earlier session without a write would leave the bucket empty, and its fresh head cheaper than a real one. |
| How sessions are scheduled | They become a list of arrivals, so generated load and traces share one driver and one checker. A write is due whether or not the previous one has ended. | A loop of "write, then sleep" slows down with the system, and hides its queueing. |
| How a link is shaped | The SDK takes a `Connector`. The generator's returns one end of a loopback connection, and relays the other end at the link's rate. | `tc` needs root, and the test kernel has no `netem`. An in-memory stream would bypass the socket options by which the SDK keeps few bytes unsent. |
| How all devices reconnect | `shutdown` on every TCP socket of the process | Keeping a duplicate of each socket would halve the devices that fit into 20,000 descriptors. |

## The released commit

Commit `af12bda` is `678d78e` with this generator. Sixty providers had 3 cores each and five ledger nodes 4, on separate AMD EPYC
virtual machines with AVX-512. Sixteen generators on 64 cores ran `--sessions N --warm-up 10s --duration 20s --timeout 15s`, without
subscribers, once each. Latencies are the median generator's, in ms.

| Sessions/s | Saved writes/s | Unsaved writes | Write, p50; p99 | First write, p50; p99 | Ledger node, busy cores |
|--:|--:|--:|--:|--:|--:|
| 217 | 1,754 | 0 | 14; 54 | 23; 74 | 0.9 |
| 1,008 | 8,110 | 0 | 16; 67 | 28; 119 | 2.2 |
| 2,000 | 14,742 | 0.5% | 33; 16,817 | 63; 18,691 | Not sampled |
| 5,008, none with stored state | 61 | 98% | 23,854; 30,784 | 25,419; 31,813 | 3.3, and 0.6 of steal time |

A session opened 5.1 connections. In the last run the providers were idle, and the generators' machines were saturated too. The
first row has only 7 generators, because the other 9 timed out while all 16 created 3 million buckets at once.

## The new client and providers

The same numbers of machines, with 24 generators that each ran `--buckets 125000 --sessions 209 --subscribers 12500`. Each row is one run.

| Commit | Generators' cores | Saved writes/s | Failures before a fault | p99, ms | Most steal time of a provider |
|---|--:|--:|--:|--:|--:|
| `a6c901c` | 96 | 40,000 | 0 | 130 to 1,020 in each second | 1.6 of 3 cores |
| `25947f4`, after replacing that provider's machine | 192 | 40,031 | 0 | 267 | 1.5 of 3 cores |
| `7d9b6d1` | 192 | 40,091 | 0 | 119 to 321 in each second | 1.1 of 3 cores |

A provider used 0.9 cores, and its tunnels and virtual disk another 1.1. A provider holds 5% of the buckets, so the slowest machine sets the p99. In the
first run, the p99 fell to between 129 and 160 ms for the three seconds in which the ledger decided 2,000 rounds a second, which is one provider's share. That suggests
that proposers wait too long for a peer that is slow but within its own adaptive timeout. A fixed limit was not tried, because it would send the rounds of
distant providers to the ledger. Fifteen providers with less steal time saved 14,000 writes/s from devices, 1.4 times the load per provider, with a p99 of 63 ms.

### At `7eda8e0`

Earlier generators had their default of 2 threads, which were up to 80% busy, so part of those tails was theirs. These runs used 6. Each row is one run.

| Provider's machine | Writes/s | p50; p95; p99, ms | Busy cores | Steal time, median and most |
|---|--:|--:|--:|--:|
| 3 cores | 40,186 | 26; 83; 158 | 2.0 | 0.04; 0.69 |
| 3 cores, the 8 s before a fault | 40,167 | 29; not kept; 104 | | |
| 3 cores | 60,000 | 86; 204; 293 | 2.2 | 0.30; 0.49 |
| 3 cores | 80,090 | 181; 428; 639 | | |
| 4 cores, the provider restricted to 3 | 40,189 | 19; 50; 106 | | |

Busy time stops near three quarters of the cores while steal time rises with the load, also at 160,000 writes/s on 4 cores. The host's own work for a
machine's packets therefore seems to count against it. A provider's machine sent 26,000 TCP segments a second, its tunnels' included, and each peer link carries too few
messages to batch. Bounding [the wait for a slow peer](round-timeouts.md) cannot reach 100 ms, since the vote timeout alone is that long. Not tried: a
device that leaves a primary which is slower than its peers, and fewer packets per round.

At 120,000 writes/s offered, the rate peaked near 103,000/s and averaged 93,000. A session opened 21 connections at the median generator, and 197,310 of 3.6 million writes timed out.
The checker reported one `lapsed_receipt`: a device had a receipt at 9 s and its saved reply at 49 s. There was no verdict. The logs were not kept, so it is
unknown whether the round was late or only the device's next connection.

### All devices reconnect at once

At `a6c901c` this collapsed. For 70 s the cluster saved between 0 and 44,000 writes/s, 195,219 writes timed out, and 10,822 receipts lapsed as seen by their
clients. The generators' machines were saturated too. The causes:

| Cause | Evidence | Change |
|---|---|---|
| Idle subscribers reconnected at once, and each opened connections to all primaries. | 9 connections per session; the generators ran out of descriptors. | A random delay of up to 15 s, and one handshake at a time |
| A slow connection sent a device with stored state to the ledger. | The ledger held 58,709 device connections. | No lookup while connections are merely slow |
| A provider's full handshake pool closed its oldest entry, which was the next to be served. | 332 of 900 devices failed in a test. | A device waits in the connection pool. |

At `7d9b6d1`, with these changes and twice the generators' cores, nothing failed. The slowest write took 2.2 s, and after 4 s the p99 was back within its earlier range.
The changes were not measured separately. In the same run, a killed provider did not change the p99, and its return delayed a write by up to 1.4 s. While all ledger nodes
were down for 8 s, the rate fell by the tenth of the devices that had no state. Those had all saved 12 s after the restart.

### Many faults at once

At `25947f4`, the device load ran for 100 s with 53 migrations/s. None of 4.3 million saved writes was lost, the p99 was 20 s, the slowest write took 42 s, and 113 receipts
were late. [The third check](promise-check.md#the-third-check) replaces this run. In seconds from the start: withholding 12 to 60, equivocation 14 to 60,
dropped blobs 16 to 60, one provider without power 19 to 29, an empty ledger disk at 20, an empty provider disk at 25, the partition 34 to 54, the pause 40 to 50,
all providers without power 69 to 72, and all ledger nodes 86 to 89. The checker was told that the emptied provider stayed faulty until the end.

The run is weak evidence about receipts: every deadline that began after second 39 included the power loss on all providers, or that on the ledger while the
emptied provider counted as faulty. Only one of the equivocating and the dropping provider was slashed. The schedule was not written independently of the load generator.

### What went wrong in measuring

Three full-size attempts were lost because the generators missed their common start time. The first two underestimated the preparation: a lookup for a new device cost the
ledger 3.5 ms of CPU, which limited it to about 3,400 a second. The ledger now caches Merkle nodes, and `--start-file` lets generators wait for each other.
