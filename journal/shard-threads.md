# Shards as tasks or as threads

## Problem

A shard is a task on the runtime's work-stealing threads, beside the connections. The suspicion was that moving between cores, and
waking on every packet, explained much of a write's CPU time. Commit `f617e7d` has switches for the alternatives. It already saves a write
in one round trip, and predates the compact data path.

## One machine

Three runs of each variant on an otherwise idle 32-vCPU AMD EPYC virtual machine without AVX-512. The host delayed its CPUs in the first two
rounds, and hardly in the third.

Three providers on 12 cores, 4 KiB, 1,024 writes in flight, 4 s:

| Variant | Writes/s | Server CPU per write, µs |
|---|---|---|
| `678d78e` | 33,700; 35,500; 33,700 | 283; 264; 281 |
| **4 shard tasks on 4 threads** | 34,100; 35,500; 33,500 | 287; 275; 292 |
| The same, and the allocator never returns memory | 35,500; 32,900; 35,200 | 271; 302; 279 |
| 4 shard threads, 1 thread for connections | 28,500; 30,500; 33,200 | 327; 312; 280 |
| 4 shard threads, 2 for connections | 31,600; 27,100; 33,300 | 302; 352; 287 |
| 3 shard threads, 1 for connections | 34,200; 29,200; 36,600 | 278; 330; 260 |
| 4 shard threads that block on their sync, 2 for connections | 31,900; 31,300; 33,300 | 289; 295; 272 |

Sixty providers with one thread each, 200,000 buckets, 40,000 writes/s, 5 s. Each cell is p50/p99 in ms:

| Variant | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| `678d78e` | 110/225 | 71/111 | 63/98 |
| **One round trip, and no co-signatures taken out of order** | 90/150 | 57/94 | 42/77 |
| The allocator never returns memory | 47/76 | 63/101 | 40/71 |
| No transparent huge pages | 92/194 | 116/221 | 41/68 |
| Half the pacing interval | 48/192 | 174/461 | 36/63 |
| Output is also sent before a paced step's sync | 64/113 | 50/106 | 39/64 |

Without huge pages a provider had 63 MB resident instead of 97 MB.

## Separate machines

Fifteen providers with 3 cores each, 32,000 writes/s on shared connections, one run of 6 s each. The host took up to half a core from some machines.

| Variant | p50; p99 in ms | Provider's cores |
|---|--:|--:|
| **3 shard tasks**, run first and last | 43; 106 and 36; 94 | 1.02 and 1.01 |
| 1 shard task | 39; 124 | 0.89 |
| 1 shard thread, 1 for connections | 39; 137 | 0.89 |
| 1 shard thread that blocks on its sync, 2 for connections | 50; 146 | 0.76 |
| The same with a step every 3 ms, 1 for connections | 44; 153 | 0.73 |
| One thread for everything, with a step every 2 ms | 43; 153 | 0.59 |
| 3 shard threads that block on their sync | 46; 144 | 0.97 |

## Decision

Shards stay tasks. No arrangement of threads gained more than the noise at saturation. On separate machines, each one that saved CPU lengthened
the tail. The likely reason, which was not confirmed, is that work stealing routes around a CPU that the host has paused.

A paced step used to take late co-signatures out of the mailbox after its sync. With one round trip no write waits for those, so that mechanism
is gone.

Not tried: a link per shard, so that a shard also owns its sockets. Providers can have different shard counts, and vote tags would need a secret per link.

## What the profile shows

At `2e509ac`, with three providers on 6 cores with AVX-512, the largest symbols were batch verification (13% to 14%), `memmove` (7%), SHA-256 (5%), context
switches (4.5%), allocation (4.5%), new pages (3% to 4%) and BLAKE3 (3%). No other symbol had 2%. Removing one round trip did not lower the CPU per write
at saturation, because a step's fixed costs were already shared by many writes.
