# Writes that reach a slow leader

## Problem

On separate machines, [three quarters of the slowest writes](time-budget.md#why-the-last-were-last) had first been sent to a provider whose machine was slow. It answered within the client's timeout, which follows its latency, so no
client left it. The ledger did deprioritize the slowest ones. But that changed only their peers' choice of a leader. A provider always counted itself as available, and a device with stored state never reads the ledger.

## Options

Only the last one was built.

| Option | Outcome |
|---|---|
| A device asks the ledger after a slow write | In a general overload, every device would ask. |
| A device leaves a primary after a slow write | It cannot tell a slow leader from a slow follower, and in a general overload every device would open another connection. |
| A client compares the primaries' latencies | A device has measured only one of them. |
| A deprioritized provider forwards the entry and answers the client itself | The write still waits for that provider twice. |
| **It forwards the entry and refuses the request. The client prefers the other primaries for 10 s.** | Chosen. A session waits for it once. The refusal is `CatchingUp`, so the protocol is unchanged. |

The entry stays queued, so a client that reaches no other primary gets it saved by its retry. The provider selects the peer by the ledger's status alone, because every peer's votes seem late to a slow provider.

## Measurements

In the simulator, one of three providers sends only every 160 ms. `slow_leaders.rs` has both cases.

| Latency, ms | Before | After |
|---|--:|--:|
| A client's first write | 385 | 235 |
| Its next seven | 275 to 285 | 115 to 125 |
| A client that reaches only the slow provider | 425 | **1,230** |

On [the second set of machines](time-budget.md#the-second-table), 4 of the 60 providers were stopped for 150 ms of every 200, while 5,000 sessions a second made 40,000 writes. One build had a switch for the provider's part, which was not kept.
Each column is 21 s of one run, in which those four were deprioritized. The checker found no violation.

| | Without | With |
|---|--:|--:|
| All writes: p50; p99, ms | 27; 355 | 24; 279 |
| About 2,500 traced writes to those providers' buckets: p50; p90; p99 | 112; 251; 520 | 93; 201; 427 |
| A session's first write: p99 | 400 | **417** |
| Connections per session | 1.12 | **1.17** |
| Rounds that the ledger decided | 4.2% | **6.4%** |

The gain is a fifth, where I had expected half. The slow provider is now a follower in those rounds, so they wait for the vote timeout and the ledger.

These comparisons showed nothing:

| Load | p99 without; with, ms | Reason |
|---|--:|---|
| Shared connections, and the same four providers | 180; 191 | Without the change, the clients had just read those providers' status from the ledger, and avoided them too. |
| Shared connections, and no injected fault | 111; 111 and 156 | A machine was slow for seconds at a time, and the ledger needs 15 to 20 s. At most one provider refused writes. |

So the change does not help with the kind of slowness that set the tail on those machines. That would need a signal that is faster than the ledger's.
