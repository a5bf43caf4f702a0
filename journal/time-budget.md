# Where the time of a saved write goes

## The question

The data plane of 0.4 has run on one machine only. There, 60 providers share one disk and 24 cores, so [that disk's stalls](bytes-per-write.md#the-disk-stalls-by-itself) and the scheduler
set the tail, and the rate ends near 70,000 writes/s. One machine cannot answer these:

1. With a machine for each provider, which phase of a write takes its time, for the median and for the slowest 1%?
2. Do the machines compute, send, use the disk or wait, and what limits the rate?
3. Do 5,000 sessions a second beside 300,000 subscribers meet their targets, also during faults and overload?

The smallest cluster that answers them is the full size: 60 providers, 5 ledger nodes, and 24 generators for 340,000 TLS clients.

## Method

Each node has its own AMD EPYC virtual machine with AVX-512: 4 cores for providers and ledger nodes, and 8 for generators. In D1 and P1 a provider may use 3 of its cores. Packets pass through a tunnel in each
machine, which uses its cores. The settings are the defaults, apart from a repair delay of 30 s. Each figure is from one run.

`benchmarks/hosts.py start --trace-dir` starts providers that record the stages of a 64th of the writes. `benchmarks/time-budget/record.py` samples `/proc` and the metrics of each machine, and measures
its clock offset and round trip to an idle machine. `report.py` follows each traced write's critical path, and prints the tables. Every generator runs one of these, with `--network` and its own `--first-bucket`:

```sh
bucketlog-bench run --buckets 125000 --rate 1667 --warm-up 3s --duration 30s                      # P1
bucketlog-bench run --buckets 40000 --sessions 209 --subscribers 12500 --warm-up 10s --duration 30s # D1
bucketlog-bench run --buckets 10000 --rate 6667 --warm-up 3s --duration 30s                       # P6
```

P1 creates the 3 million buckets, and each later run adds its own and writes only to those. P1 and P6 share connections and a signature cache, and verify 1% of the operations without it.
Every operation is checked, and each generator reads 1,000 buckets back from all primaries.

**The hypervisors were oversubscribed.** They took 0.8 of a provider's 4 cores on average, and up to 2.9, and which machines suffered changed within minutes. At 1,200 writes/s, p99 was already 82 ms.
So these runs measure a network with slow members. A machine counts as *undisturbed* if it lost less than half a core.

## The first table

These runs are of `d1672916`. The checker found no violation, and every write was saved.

| | Limit | How it is counted | P1 | D1 | P6 |
|---|--:|---|--:|--:|--:|
| Saved writes/s | 2.3 million | 240 cores at [103 µs](write-roofline.md#roofline) | 39,956 | 40,116 | 157,459 |
| A write, p50; p99, ms | 6.5 | Two round trips of 2.2 ms, three syncs of 0.64 ms, and 0.2 ms of CPU time | 32; 451 | 72; 574 | 128; 5,723 |
| The same on undisturbed machines | 6.5 | From 408, 241 and 2,061 traces | 13; 68 | 21; 59 | 59; 466 |
| Providers' CPU time per write, µs | 103; devices 137 | The roofline with AVX-512 | 960 | 1,090 | 570 |
| Their machines' other CPU time, µs | 0 | Tunnels and the virtual disk | 1,040 | 1,080 | 390 |
| Packets that providers send per write | 5 | Two proposals, two votes and a reply, if none shares a packet | 7.2 | 10.1 | 5.4 |

The load has a fixed length, so its phases are the setup before it and the drain after it. A cell has the seconds until half, 90% and all of the generators had finished.

| Phase | Limit | P1 | D1 | P6 |
|---|---|--:|--:|--:|
| Setup | 4 s for P1: a ledger node checks 3 million signatures at 5.6 µs on 4 cores | 113; 143; 145 | 274; 306; 345 | 13.5; 13.7; 14.3 |
| Drain, from the last arrival | One write | 0.36; 0.38; 0.41 | 0.2; 0.3; 0.8 | 13.4; 14.2; 14.5 |

In P1 the generators started 3 s apart, and the ledger created about 21,000 buckets a second. D1's setup is that of a run of 130 s, and prepared 890,000 devices, 64 at a time on each generator.

A cell has a phase's p50, its p99, and its mean in the slowest 1% of the writes, in ms. Only the last adds up. A provider has no admission queue: it admits or refuses a request in the step that reads it, so a request waits in its socket.

| Phase of a write | P1 | D1 | P6 |
|---|--:|--:|--:|
| Client, until the SDK has the write | 0.5; 10; 1 | 1.0; 41; 25 | 0.5; 12; 1 |
| Request: any handshake, the network and the wait for a step | 2.4; 86; 130 | 6.8; 185; 218 | 11; 1,012; 970 |
| Forwarding and retries | 0; 0; 7 | 0; 96; 29 | 0; 106; 382 |
| Three steps, each until its sync starts, and the wait for the bucket's previous round | 5.7; 109; 123 | 9.2; 140; 128 | 21; 1,347; 3,337 |
| Three syncs | 3.0; 54; 44 | 3.3; 56; 27 | 2.5; 27; 2 |
| From each sync until its signed output | 1.4; 29; 25 | 2.1; 33; 19 | 3.5; 36; 5 |
| Proposal, until the last follower's step | 3.9; 80; 54 | 9.7; 112; 47 | 12; 179; 35 |
| Vote, until the leader's step | 3.4; 90; 98 | 8.2; 113; 76 | 9.7; 133; 9 |
| Vote timeout and the ledger's decision | 0; 177; 57 | 0; 236; 88 | 0; 1,059; 2,132 |
| Co-signing after that decision | 0; 12; 13 | 0; 34; 26 | 0; 1,412; 3,383 |
| Reply, until it is verified | 2.6; 55; 57 | 4.7; 95; 63 | 8.3; 176; 21 |
| **All** | **32; 433; 610** | **71; 561; 747** | **127; 5,730; 10,276** |
| For comparison, a UDP round trip of the median provider: p50; p99 | 2.8; 13 | 3.4; 14 | |

These are the means of the providers' machines during the load, as shares of their 4 cores.

| The machine | P1 | D1 | P6 |
|---|--:|--:|--:|
| Computes: the provider in user mode | 11% | 13% | 27% |
| Sends and syncs: the provider's system calls | 5% | 6% | 11% |
| Sends: the tunnel, and the kernel's other threads | 17% | 18% | 26% |
| Is idle while it waits for the disk | 2% | 2% | 2% |
| Waits for the hypervisor | 21% | 22% | 17% |
| Is idle while it waits for packets or a timer | 44% | 40% | 18% |
| The workers' time: runnable; waiting for input; for a sync or a lock; for the step interval | 68%; 32%; 0; 0 | 52%; 26%; 13%; 10% | 93%; 5%; 2%; 1% |
| Steps; syncs per second | 2,024; 371 | 288; 226 | 1,935; 298 |
| Rounds that the ledger decided | 4.2% | 5.1% | 19% |

### Why the last were last

**At 40,000 writes/s, their leader was a slower machine.** In P1, three providers had the largest share of 88% of the slowest writes. They had the same work as the others, but lost 1.1 to 2.7 cores, and their round trips had a p99 of 184 to 249 ms.
This table divides the slowest 1% by the primaries that lost more than 1.65 cores, which were 9, 13 and 6 of the 60.

| The write | P1 | D1 | P6 |
|---|--:|--:|--:|
| Had no slow primary | 8% | 3% | 1% |
| Was first sent to a slow primary | 82% | 74% | 6% |
| Had one slow follower | 6% | 13% | 18% |
| Had two slow followers | 2% | 6% | 72% |

A leader is on the critical path twice, and answers within the client's timeout, which follows its latency. A slow follower costs only the vote timeout.

**At 160,000 writes/s, they waited for two machines that had more work than they could do.** Those providers fell behind, fetched 220 to 630 ranges a second, and proposed little. Their peers still admitted writes for the
same buckets. One such primary sends a round to the ledger, and with two it waits for one of them.

## Other loads

These are of `d1672916` too, with 4 cores per provider. The generator then skipped deprioritized providers, so the runs marked * placed no bucket on the 1 to 5 slowest machines. No run had a violation.

| Load | Saved writes/s | p50; p99, ms | What it showed |
|---|--:|--:|---|
| All of D1's devices reconnect | 29,000 in that second | p99 3,914 | Nothing failed, and p99 was D1's again after 18 s. |
| 320,000/s for 12 s* | 310,974 | 328; 4,413 | 21 writes timed out after 15 s. With 350 steps a second, a write cost 330 µs and 2.4 packets. |
| 40,000/s, Zipf 0.99 within each generator, 20 s* | 39,932 | 29; 417 | The same as uniform traffic |
| 40,000/s and 15,700 reads/s, 20 s* | 40,341 | 36; 385 | Reads had a p99 of 279 ms. |
| One provider killed, and then one paused, for 9 s each* | 40,025 | 43; 499 | Their buckets' slowest write took 5.0 s and the others' 4.8 s, so the slow machines hid the faults. |
| One provider has 30% of the buckets, 15 s* | 39,961 | 45; 215 | It used 1.7 cores, and was not among the slow ones. |
| 4 to 256 KiB, 24,000/s for 12 s* | 23,800 | 58; 8,203 | A provider wrote 79 MB/s, with its disk busy for a third of the time. The slowest requests waited 9 s to be read by slow machines. |
| A provider with 290,000 buckets is killed and evacuated | 40,014 | 39; 392 | Its buckets' p99 was 892 ms, and the others' 261, against about 230 before. The others gained 15,170 buckets in 36 s. |
| One host offers 30,000/s to one bucket | 640 to 1,300 | Not completed | See below. |

**One busy host beside light ones gets 640 writes/s from an idle provider.** That is [its share](admission.md#rates), which local runs do not show because loopback addresses have none. Its sockets waited for the receive window 98% of the time, while the
providers used 0.3 cores. The SDK spent up to 4 cores on its backlog, 22% of that in `Connection::update_wait`, and 95,000 writes were still pending 175 s after the last arrival, although their timeout was 15 s. That generator was killed, so its history is unchecked.
My first guess was a cost in the SDK that grows with the backlog. But a local backlog of 200,000 writes drained at 20,000/s.

These runs offered 160,000 writes/s for 15 s, each to a new network of 240,000 buckets on the same machines.

| Build | p50; p99, ms | Providers' µs per write | Steps; packets per second of a provider | Rounds that the ledger decided |
|---|--:|--:|--:|--:|
| 0.3, `d99df104` | 109; 1,690 | 585 | 2,961; 14,581 | 13% |
| `d1672916` | 109; 1,440 | 530 | 2,144; 14,344 | 12% |
| The same with `threads = 2` | 103; 5,283 | 490 | 1,348; 12,924 | 17% |

So on separate machines the new data plane saves a tenth of the CPU time, and no latency. Fewer threads save a little more, and a slow machine then falls behind sooner.

### What went wrong in measuring

- In the first attempt, 18 of 24 generators failed to create their buckets within 45 s. Together they had 393,000 requests in flight, and the ledger's leader had lost 2.3 cores. The ledger then got the five machines with the least steal time, and the generators started 3 s apart.
- D1's run was meant to include a killed provider and a ledger outage. The script that injects them gave up during the long setup, so the first series has neither.
- The first count of a session's first writes missed most of them, because it depended on the order of two operations with one start time.

## The second table

The build was `60336468` with the changes of `6f6b9524` to `4ba16bf2`, and [those for slow leaders](slow-leaders.md). It ran on **other machines, which lost about half as much time to their hypervisors**, so the difference from the first table
is not the gain of those changes. D1 had 30,000 new buckets per generator and a warm-up of 15 s. The checker found no violation in any run, and every write was saved.

| | Limit | P1 | D1 | P6 |
|---|--:|--:|--:|--:|
| Saved writes/s | 2.3 million | 40,105 | 40,200 | 160,151 |
| A write, p50; p99, ms | 5.3: two round trips of 1.9 ms, 1.3 ms of syncs and 0.2 ms of CPU time | 13; 150 | 31; 1,356 | 35; 408 |
| The median generator's p99 | | 150 | 285 | 321 |
| On undisturbed machines, from 3,433, 1,227 and 7,840 traces | 5.3 | 10; 25 | 16; 51 | 22; 79 |
| A session's first write, p99: all; the median generator's | | | 2,623; 348 | |
| Providers' CPU time per write, µs | 103; devices 137 | 700 | 960 | 410 |
| Their machines' other CPU time, µs | 0 | 1,000 | 1,120 | 430 |
| Packets that providers send per write | 5 | 6.5 | 10.1 | 5.5 |
| Setup until half; 90%; all generators had finished, s | 4 for P1 | 60; 80; 83 | 170; 174; 175 | 7.7; 8.0; 9.7 |
| Drain, s | One write | 0.04; 0.05; 0.05 | 0.24; 0.26; 0.29 | 0.06; 0.08; 0.08 |

P1's generators started 2 s apart, which accounts for 46 s between its first and its last setup.

| Phase of a write: p50; p99; mean of the slowest 1%, ms | P1 | D1 | P6 |
|---|--:|--:|--:|
| Client, until the SDK has the write | 0.4; 5; 1 | 0.9; 216; 412 | 0.5; 11; 14 |
| Request | 1.1; 27; 51 | 3.4; 347; 1,077 | 3.6; 130; 267 |
| Forwarding and retries | 0; 0; 2 | 0; 22; 1 | 0; 0; 5 |
| Three steps, each until its sync starts | 4.0; 38; 48 | 5.1; 74; 8 | 7.2; 100; 90 |
| Three syncs | 1.3; 24; 23 | 1.9; 39; 4 | 2.3; 23; 8 |
| From each sync until its signed output | 0.6; 9; 9 | 1.4; 21; 2 | 2.1; 21; 11 |
| Proposal | 1.4; 31; 23 | 4.4; 60; 7 | 5.0; 73; 23 |
| Vote | 1.3; 28; 41 | 4.0; 56; 6 | 4.3; 69; 57 |
| Vote timeout and the ledger's decision | 0; 0; 32 | 0; 56; 1 | 0; 42; 20 |
| Co-signing after that decision | 0; 0; 1 | 0; 7; 0 | 0; 5; 5 |
| Reply | 1.3; 20; 24 | 2.3; 499; 922 | 3.0; 96; 101 |
| **All** | **13; 155; 255** | **31; 1,340; 2,441** | **34; 403; 602** |
| A UDP round trip of the median provider: p50; p99 | 1.9; 7 | 2.3; 9 | 3.1; 12 |

| The machine | P1 | D1 | P6 |
|---|--:|--:|--:|
| Computes | 8% | 11% | 19% |
| Sends and syncs in the provider's system calls | 4% | 5% | 8% |
| Sends in the tunnel and the kernel's other threads | 17% | 19% | 29% |
| Is idle while it waits for the disk | 2% | 2% | 2% |
| Waits for the hypervisor | 9% | 16% | 10% |
| Is idle while it waits for packets or a timer | 61% | 48% | 32% |
| The workers' time: runnable; waiting for input; for a sync or a lock; for the step interval | 58%; 42%; 0; 0 | 59%; 17%; 18%; 6% | 85%; 15%; 0; 0 |
| Steps; syncs per second | 2,429; 440 | 469; 376 | 3,548; 397 |
| Rounds that the ledger decided | 1.0% | 1.7% | 1.1% |

| The slowest 1% | P1 | D1 | P6 |
|---|--:|--:|--:|
| Came from a generator that lost over 4 of its 8 cores | 0 | 100% | 36% |
| Of the rest, were first sent to a provider that lost over 1.5 cores | 73% | 0 | 31% |
| Had such a follower | 22% | 0 | 6% |
| Had neither | 5% | 0 | 26% |

In D1, one generator lost 5.4 cores, and its p99 was 4,780 ms. The other 23 had 274 to 309 ms.

| Load | Saved writes/s | p50; p99, ms | What it showed |
|---|--:|--:|---|
| D1's run continues, and a provider is killed for 10 s | About 40,000 | p99 362 to 744 in each second | No rise above D1's range |
| Then all ledger nodes are killed for 10 s | 35,000 at least | p99 15,557 | The rate fell by about the tenth that has no stored state. p99 was D1's again 7 s after the restart, and the slowest write took 17.9 s. |
| Then all devices reconnect | About 40,000 | p99 687 in that second | p99 was D1's again in the next second. No device failed in the whole run. |
| 15,000 sessions a second for 20 s, without subscribers | 120,026 | 60; 408 | No failure, and a first write's p99 of 597 ms. The machines were idle for a third of the time, so this is below their capacity. |
| 480,000/s on shared connections for 10 s | 464,340 | 279; 5,178 | The backlog grew, and every write was saved within 17.2 s. |
| 40,000/s, one provider killed and then one paused, for 9 s each | 40,067 | 16; 125 | Their buckets' slowest write took 607 ms, and the others' 519. The others' p99 was 118 ms. |

Three times the capacity was not offered. With devices that is at least 360,000 writes/s, and these generators used 3.2 of their 8 cores for 120,000.

## The third table

This is the run with four providers stopped for half of the time, after [the work on slow primaries](stragglers.md#full-size), which describes its machines. It saved 40,016 writes/s. The limit is still about 5.3 ms.
The setup ended after 92, 98 and 100 s on half, 90% and all of the generators, which started up to 33 s apart. The drain took 0.06, 0.07 and 0.08 s.

| Phase of a write, ms | p50 | p99 | Mean of the slowest 1% | p50 of the 11% that the ledger decided |
|---|--:|--:|--:|--:|
| Client, until the SDK has the write | 0.4 | 4 | 1 | 0.4 |
| Request | 1.2 | 12 | 8 | 1.2 |
| Forwarding and retries | 0 | 9 | 4 | 0 |
| Steps, each until its sync starts, and the wait for the bucket's previous round | 4.1 | 24 | 29 | 1.3 |
| Syncs | 1.8 | 13 | 7 | 0.5 |
| From each sync until its signed output | 0.7 | 5 | 3 | 0.2 |
| Proposal | 1.3 | 27 | 8 | |
| Vote | 1.3 | 8 | 3 | |
| The first vote, and the wait before a submission | 0 | 24 | 24 | 14 |
| From the submission until the decision | 0 | 29 | 14 | 19 |
| Co-signing after that decision | 0 | 11 | 18 | 4.5 |
| Reply | 1.3 | 13 | 4 | 1.2 |
| **All** | **16** | **85** | **123** | **45** |

Of its 3 cores, the mean provider's machine computed with 12%, made the provider's system calls with 5%, and sent through the tunnel and the kernel with 24%. It waited for the disk with 4%, for the hypervisor with 8%, and for packets with 47%.

The last writes no longer have one cause. The five providers with the largest shares of them were the first recipient of 23%, against 73% for the slow ones in the second table. Most waited for a busy bucket's previous round, for a first
vote from the faster of two slow followers, or for a slow follower's co-signature.

## What stands in the way of twice the limit

| Figure | Against the limit | Obstacle | Measurement |
|---|--:|---|---|
| The median write | 2.4 times; 1.9 on undisturbed machines | Each of three syncs waits for its turn, probably because a busy store spaces them 2 ms apart. That trades [latency for CPU time](store-cost.md#fewer-syncs). | 4.0 of 13 ms pass before the syncs start. At 1,200 writes/s it was 1.0 ms. |
| The slowest 1% | 28 times; 4.7 on undisturbed machines | A round needs all three primaries until a timeout of 100 ms, and a write needs its leader twice. With 60 providers, one slow machine is in 5% of the writes. The ledger notices it after 15 to 20 s, by which time another one is slow. | 95% of P1's slowest writes had one of three machines as a primary. In [a controlled run](slow-leaders.md#measurements), moving the leader gained a fifth, because the vote timeout remains. |
| CPU time per write at 40,000/s | 6.8 times | A step has less than one replica write, so nothing is batched. | 2,429 steps a second for 2,000 replica writes. At 464,000/s there are 422 steps, and a write costs 229 µs. |
| The highest rate | A fifth | The provider's code takes 2.2 times its roofline, and [its profile is flat](write-path-costs.md#where-the-time-went). The tunnels take two thirds as much again. | At 464,000/s, the 517 µs of machine time per write were 229 in the provider, 150 in the tunnels and the kernel, 61 of steal time and 75 idle. |
| Setup | 20 times | Not traced. The ledger's nodes are not short of CPU time. | In the first attempt they created 20,000 buckets a second with 0.7 of 4 cores each. |

Those figures are of the second table. Rounds now leave a slow primary, and leaders move within a second. [What remains of the tail](stragglers.md#what-stands-in-the-way) is mostly the ledger's latency.
