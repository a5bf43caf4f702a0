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
