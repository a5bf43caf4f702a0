# One admission controller

## Problem

Six limiters [reacted to load separately](data-plane.md#admission), the simulator ran one of them, and [separate devices collapsed a provider](overload.md#separate-devices).
Every device got a handshake, an admitted write waited 500 ms while its device repeated it after 180 ms, and each repetition opened another connection.

The figures of real processes are from `benchmarks/device_overload.py` on idle 32-vCPU AMD EPYC machines without AVX-512. Three providers and five ledger nodes share **one core**, so that
one generator can offer three times their capacity. A device gives up after 15 s. Several runs shared a machine, each on its own CPUs.

Before the controller, at `13070e57`, a peak of 600 sessions per second, which is 4,800 writes, **saved 11 writes per second**, with 550,000 retries. The generator then also ran out of its 20,000 descriptors.

## Design

`AdmissionController` has no I/O or clock, and each simulated provider runs one. [The documentation](../crates/bucketlog-provider/README.md#overload) has its rules.

| Limiter | Now |
|---|---|
| The append limiter | Its rule is the controller's limit on work in progress. |
| The read queue's delay | Deleted. Reads from disk are two more kinds of such work. |
| The read quota, with its waiting list and its task | Deleted. Reads pass a rate gate. |
| The handshake pacer, with its two shares | Deleted. New devices pass another rate gate. |
| The mailboxes' semaphore | Kept. It holds back the feed and fetches, which cannot be refused, so it limits memory and not load. |
| Each shard's queue limit | Kept. It bounds the memory that a Byzantine peer's forwarded entries and stalled buckets take. |

A refused device gets a TLS alert, before any key exchange. It then backs off for all of its operations together, and asks the ledger nothing. [Receipts wait for their checkpoints](receipt-timing.md) under load.

The plan lowered the limit on appends to 100 ms too. That was not built: sixty providers on one machine have a median of over 100 ms below their capacity, and each refusal costs its write 500 ms.

## The signal

| Signal | Outcome |
|---|---|
| The median latency of saves, less a baseline that only falls during an overload, as planned | A unit test added 250 ms without load, as a failed peer can. The provider then admitted 46 of 500 devices per second for good, because the overload never ended. |
| The same, but the baseline rises once refusals have lowered the rate by 30% (`b79f9cde`) | It passed that test, and failed on real processes, as the next table shows. An overload lowers the rate too, so the baseline probably rose until nothing was refused. That was not traced. |
| The share of time that the workers run | Not built. A paced worker on a shared core sleeps although it is saturated. |
| **The duration of the workers' steps** | Chosen. It has no baseline, since distance and failed peers do not change it. It misses a slow disk and an overloaded follower, for which refused appends close the gates. |

These are single runs with the second signal.

| Load | Before the controller | Target delay of 50 ms | 100 ms | 200 ms |
|---|--:|--:|--:|--:|
| 600 sessions/s for 60 s: writes/s; lapsed receipts | 11; 0 | 1,966; 0 | 1,183; 15 | 1,004; 24 |
| Three times the capacity with 28% reads, on shared connections: share of capacity, in two runs | 77%; 77% | | 41%; 51% | |

In the second load it refused almost no read. Its floor of 1,000 reads per second was also too high for a provider that saves 1,600 writes.

## The gate

The simulator's `three_times_the_capacity_in_new_devices_costs_only_the_excess` offers 600 sessions per second to providers that serve 200. Each cell is the saved rate against that capacity.

| Gate for new devices | Nearby devices | Devices 150 ms away | Real processes, writes/s |
|---|--:|--:|--:|
| None | 1% | | |
| **Open or closed, and at most twice the recent rate while open** | 114% | 117% | 1,886; 1,725 |
| The recent rate times 2 less the load, from the commit "Lower the rate of new devices in proportion to the load" | 119% | 118% | 999; 1,514 |

The rate exceeds the capacity because a device that has waited sends its writes together, and they share a round.

The last column has debug builds at 400 sessions/s, on a machine with a load average of over 100. Only the first runs were simultaneous, and the last one's generator was saturated, so the evidence is weak.
The likely cause is that refusals lengthen the steps too. A gate that holds the steps at their target then admits fewer devices, which causes more refusals.

## Result

These runs are of `f61e5ca2`, with a switch for the step's target. Seven ran at once, and the host withheld CPU time: 358 s of waits against 4,287 s of work.

| Sessions/s, for 20 s | 200 | 225 | 250 | 275 | 300 | 350 |
|---|--:|--:|--:|--:|--:|--:|
| Writes/s | 1,531 | 1,735 | 1,672 | 1,430 | 1,740 | 1,709 |
| p50; p99, ms | 41; 139 | 92; 2,070 | 118; 2,081 | 177; 9,178 | 146; 8,339 | 178; 10,169 |

So the capacity is 200 sessions per second, and up to 1.75 times that costs only the excess. **At 750 per second for 60 s, saves collapsed.** That rate was chosen as three times an earlier
machine's capacity, and is 3.75 times this one's. Exactly three times was not run with this signal.

| Target for steps | 8 ms | **15 ms** | 25 ms | 40 ms |
|---|--:|--:|--:|--:|
| Writes/s | 438 | 334; 391 | 459 | 519 |
| Lapsed receipts | 0 | 0; 0 | 0 | 2 |

In the three timelines that were kept, 800 to 1,800 writes per second were saved until about 25 s. The generator then used 3.5 or more of its 4 cores, stopped reporting CPU time as it does without free
descriptors, and almost nothing was saved. Latency was not normal 20 s after the peak. The target of 85%, with a recovery in 10 s, is **missed**.

The likely cause is that the refusals themselves exceed the core. Connections then wait to be accepted, and a device takes a late handshake for an unreachable provider: it opens a second one, and does not
back off. One run of a debug build supports the first part: it saved about 900 writes per second while the accept queues grew to 500 connections, and 1,600 to 2,600 once the arrivals
had ended. The generator's limits may explain the rest. [A later profile](device-backlog.md) showed that the generator's limits caused the collapse, and led to a second gate and a longer backoff.

| Other loads | Before the controller | Now |
|---|--:|--:|
| Three times the capacity with 28% reads, on shared connections: share of capacity | 77%; 77% | 115%; 107%; 106%; 104% |
| The same: reads served | 137,000 | 56,000 to 58,000 |
| 500 sessions/s on six providers: p50; p99 in ms; µs per write | 14.5; 24.8; 526 | 14.4; 24.6; 524 |

The capacity includes its share of reads, so fewer reads let the writes exceed it. The ledger decided at most 0.15% of those rounds. The two columns are from different machines.
The simulator passed 75,000 seeds, and 25,000 with slow links in a build with the proportional gate.

## Overdue receipts

The gate treated a device that held a receipt of a failed primary [like any new device](bugs/device-overload-lapses-receipts.md). A provider decides before the key exchange, and so sees only the address and the `ClientHello`.

| Option | Outcome |
|---|---|
| The holder of a receipt reconnects every 100 ms | Not built. A closed gate admits about 1% of the attempts, so it would remain a lottery, and add refusals. |
| The `ClientHello` carries the receipt | Not built. Checking it costs about as much as the handshake, and it would show the bucket to the network. |
| A hint from the moment of the receipt | Not built. Near saturation most writes are late by the SDK's 180 ms, so every admitted device would get two further handshakes. |
| **A hint, as a further ALPN name, once the receipt is 3 s old** | Chosen. Nothing verifies it. A liar gets a handshake within its address's rate, as any gRPC client does. |

Without the hint, 16 of the 20 writes in the simulator's test were unsaved 8 s after their receipts. With it, none is.
On real processes, three providers on one core got 300 sessions per second, which was slightly above their capacity. One withheld its proposals for 1 s, lost power, and returned after 4 s.
`d1672916` lapsed 38 receipts. With the hint, every write with a receipt was saved, the slowest after 11.4 s. Those are single runs on a busy machine.

The appends of such a connection also have a larger margin above the limit on work in progress, and the SDK no longer lengthens the pauses of an append that has a receipt.
The hint belongs to a pending append. A restarted program that repeats an append, or checks a stored receipt, connects as a new device.

## Limits

- A refusal still [costs a TCP connection](device-backlog.md).
- In a model whose load follows an admission 250 ms late and all at once, the gate oscillates and saves 80% to 82%. A lower growth factor or a gradual closing gave 81% to 87%.
- A client that has too little CPU time to read its replies gives up on writes that have receipts, and the benchmark counts those as lapsed. That happened on a machine with a load average of over 100.
