# The roofline of a saved write

## Problem

Three providers save 1.2 to 1.3 times as many writes as NATS JetStream, and the target is 2, with a goal of 4. [Eight local changes](data-path.md)
gained 6%. This entry says what a write must cost by cause, so that each further change has a known limit.

Each figure is **measured** (timed), **counted** (from counters or the code) or **estimated** (arithmetic on assumptions). A write's
cost is the sum over its three providers.

## Today

[The entry on 60 providers](full-size-cost.md) has their current counts and roofline. [A later measurement](write-path-costs.md#result) replaces this entry's budgets for three providers. With enough writes in flight, NATS saves 53,100 writes/s at 130 µs, so twice its rate allows about 100 µs.

The measured column is one profile of 163 µs without AVX-512, with 4,096 writes of 4 KiB in flight. The roofline is the planned one below.

| Cause | Measured, µs | Roofline | Reason for the difference |
|---|--:|--:|---|
| Signature checks and signing | 29 | 45 | 1.29 checks in batches of 25, most with a cached key |
| BLAKE3 and SHA-256 | 18 | 15 | |
| AES-GCM | 5 | 11 | VAES. The roofline includes the copies within rustls. |
| `memmove` and `memset` | 20 | 9 | Messages and round state are copied too, mostly into cold memory. |
| Kernel | 18 | 11 | A sync of a growing file takes about 250 µs. |
| Allocator | 10 | | |
| State machine, store and encoding | 62 | | About 235,000 instructions |
| **All** | **163** | **92** | |

The first five rows take 90 µs. So NATS's CPU time needs the last two halved, and **twice its rate is out of reach on this processor** with one signature check per write.

## Conclusions

These and the following sections are from before the new data plane.

- **Twice NATS's rate needs both fewer signature checks and half of the remaining overhead.** Without AVX-512, today's primitive operations take 142 µs, and the budget
  is 152. [Writer authenticators](writer-authenticators.md) lower them to 92. Everything else takes 133 µs today, and may then take 60.
- **Four times is out of reach without AVX-512.** The planned primitives alone exceed its budget. With AVX-512 they leave about 30 µs, and the disk is then the limit.
- **Separate devices cost what they do because nothing is batched.** One group commit per provider takes their roofline from 762 to 202 µs. It is the largest gain.
- **Real sizes are limited by bytes.** Copies, TLS and hashes are two thirds of their roofline.
- **At twice NATS's rate, the test machine's disk is nearly saturated too.** A third of those bytes are not blobs.

## Unit costs

All are measured, in µs of the thread's CPU time, by `benchmarks/unit-costs`:

```sh
cargo run --release --manifest-path benchmarks/unit-costs/Cargo.toml -- 12 DIRECTORY
RUSTFLAGS= cargo run --release --manifest-path benchmarks/unit-costs/Cargo.toml --no-default-features --features no-avx512 -- 12 DIRECTORY
```

Zen 3 is an idle 32-vCPU AMD EPYC virtual machine without AVX-512. It ran 12 threads, and each command three times, which select the same code there.
Zen 5 ran 2 threads **at a load average of 90 to 160**, so its figures are less certain. Each cell is a median.

| Operation | Zen 3, and the range of 6 runs | Zen 5, 3 runs | Zen 5 with AVX2, 3 runs |
|---|--:|--:|--:|
| Verify one signature alone | 55 (46 to 62) | 26.7 | 41 |
| Each in a batch of 2, with distinct keys | 47 (38 to 54) | 24.6 | 35 |
| Of 8 | 30 (26 to 34) | 11.5 | 28 |
| Of 13 | 27.4 (24.3 to 30.5) | 10.3 | 22 |
| Of 31 | 26.3 (23.3 to 29.3) | 7.4 | 23 |
| Of 248 | 22.6 (20.0 to 24.9) | 5.6 | 21 |
| Of 31 with one key | 12.7 (11.6 to 14.4) | 4.8 | 11.4 |
| Sign | 10.2 (9.3 to 11.9) | 8.5 | 8.3 |
| Keyed BLAKE3 of 64 bytes | 0.09 | 0.09 | 0.11 |
| BLAKE3 of 1; 4; 64 KiB | 1.2; 1.6; 16.0 | 1.7; 1.9; 8.4 | 2.0; 2.2; 19.7 |
| A Merkle node, which is two SHA-256 compressions | 0.14 | 0.13 | |
| CRC-32; AES-GCM, of 4 KiB | 0.18; 1.06 | 0.11; 0.31 | |
| rustls at both ends: 256 bytes; 4 KiB; 48 KiB | 0.96; 4.1; 35 | 0.69; 1.7; 12.9 | |
| Loopback TCP, a write and a read of the same sizes | 8.6; 8.7; 12.1 | 8.3; 8.4; 10.9 | |
| Copy 4 KiB: within the cache; between random pages of 128 MiB | 0.06; 1.55 | 0.07; 0.53 | |
| A dependent load in 128 MiB | 0.14 | 0.18 | |
| Wake a thread, and block | 11.9 (11.2 to 15.7) | 20 | |
| Direct overwrite and `fdatasync`: 4 KiB; 64 KiB; 1 MiB | 44; 43; 60 | Not on a disk | |
| Their wall time, in ms | 0.44; 0.57; 3.0 | | |
| The server's TLS handshake without sockets, in wall time: full; resumed | 101; 94 | 97; 89 | |

So without AVX-512, a batch beyond 8 signatures gains little, and only fewer signatures help. One verification costs as much as 150 MACs with their key
derivation, three packets, or 190 cache misses. A packet costs the same up to 4 KiB. The handshake has an Ed25519 certificate, where a provider's has P-256.

## Counts

| Load | Setup |
|---|---|
| 4 KiB | 3 providers with 4 threads each, shared connections, 1,024 writes in flight |
| Full size | 60 providers with one thread each on 32 cores, 40,000 writes/s, blobs of 970 bytes on average, a step every 10 ms |
| Devices | 6 providers with 3 threads each, 500 sessions/s of 8 writes and a fresh read, the same blobs |
| Real sizes | Like the first, with 4 to 256 KiB, log-uniform, which is 60.6 KiB on average |

A cell with two values has today's, and then that of the [planned data plane](data-plane.md). Bold ones are counted. The others are estimated from the rates of steps and messages.

| Per write | 4 KiB | Full size | Devices | Real sizes |
|---|--:|--:|--:|--:|
| Signatures verified | **3.25**; 1.45 | **8**; 4.5 | 8.4; 3.1 | 3.6; 1.8 |
| Their batch size | **13**; 8 | 31 | 2; 8 | 8 |
| Signatures made | **0.14** | 0.15 | 3.5; 0.38 | 0.4 |
| Blob hashes; TLS passes over the blob | **3**; **5** | **3**; **5** | **3**; **5** | **3**; **5** |
| Copies of the blob into or from cold memory | **8**; 6 | **8**; 6 | **8**; 6 | **9**; 6 |
| SHA-256 compressions | **190**; 160 | 190; 160 | 190; 160 | 190; 160 |
| Packets | 0.5 | 4.2 | 6.5; 3.7 | 3 |
| Wake-ups | 0.3 | 0.45 | 12; 1.4 | 1.5 |
| Syncs | 0.04 | 0.15 | 2; 0.38 | 0.15 |
| Journal records; visits to the bucket; allocations | **10**; **12**; **82** | | | |
| KiB written to disk | 18 | 9 | 26; 19 | 188 |

- The 8 verifications are the writer's signature three times, the proposer's vote twice, one lock, and the proposer's co-signature twice. That count ignores shared
  batch signatures, which cover nearly all of the last five with 3 providers, and about a tenth with 60. The plan assumes that a tenth of the writes lack authenticators.
- A blob is copied when it is decoded (3), staged (3) and encoded for a follower (2), and once more if it arrives in chunks. The copies within rustls and the kernel are in their unit costs.
- A full-size link carries 45 urgent messages a second, so few share a packet. Planned devices assume a step every 4 ms.
- A replica writes about 2 KiB beside its blob. That follows from the [360 MB/s at full size](step-pacing.md#what-did-not-help). Each sync adds 2 KiB of padding, and zero fill doubles small batches.

## Roofline

These are counts times unit costs, in µs, so they are estimates. Each cell has today's value, and then the planned one. `benchmarks/unit-costs/roofline.py`
prints both tables; change its counts when a change lands.

| Zen 3, without AVX-512 | 4 KiB | Full size | Devices | Real sizes |
|---|--:|--:|--:|--:|
| Signature checks | 89; 44 | 210; 118 | 395; 94 | 109; 54 |
| Signing | 1; 1 | 2; 2 | 36; 4 | 4; 4 |
| Blob hashes and checksums | 4; 4 | 4; 4 | 4; 4 | 54; 54 |
| SHA-256 | 13; 11 | 13; 11 | 13; 11 | 13; 11 |
| TLS | 11; 11 | 9; 9 | 24; 21 | 117; 117 |
| Copies | 12; 9 | 3; 2 | 3; 2 | 211; 141 |
| Socket calls | 5; 5 | 37; 37 | 56; 32 | 37; 37 |
| Wake-ups | 4; 4 | 5; 5 | 143; 17 | 18; 18 |
| Syncs | 2; 2 | 7; 7 | 88; 17 | 7; 7 |
| **Roofline** | 142; 92 | 290; 195 | 762; 202 | 570; 443 |

| Zen 5, with AVX-512 | 4 KiB | Full size | Devices | Real sizes |
|---|--:|--:|--:|--:|
| Signature checks | 33; 17 | 59; 33 | 207; 36 | 41; 21 |
| Signing | 1; 1 | 1; 1 | 30; 3 | 3; 3 |
| Blob hashes and checksums | 6; 6 | 5; 5 | 5; 5 | 29; 29 |
| SHA-256 | 12; 10 | 12; 10 | 12; 10 | 12; 10 |
| TLS | 4; 4 | 5; 5 | 18; 17 | 44; 44 |
| Copies | 4; 3 | 1; 1 | 1; 1 | 72; 48 |
| Socket calls | 5; 5 | 35; 35 | 54; 31 | 33; 33 |
| Wake-ups | 4; 4 | 5; 5 | 143; 17 | 18; 18 |
| Syncs | 2; 2 | 7; 7 | 88; 17 | 7; 7 |
| **Roofline** | 71; 52 | 131; 103 | 559; 137 | 260; 213 |

The unit costs assume warm code and tables. Only the copies are priced as cold, so that row is no strict lower bound. The state machine and the store have no roofline here,
because no count of theirs is forced. As a scale, ten cache misses in each of 12 visits would be 17 µs, and the store alone [takes 10 µs per replica](store-cost.md#changes-to-the-index).

As a check, the floor prototype does about the work of the first column, with fewer hashes, and takes 135 µs on such a machine.

## Against today's cost

Measured on release 0.3, with AVX-512, in one short profile each. Each cell has the measured µs, and then today's roofline for Zen 5. The second profile
is of 24 providers at 12,000 writes/s, beside the roofline of the full size.

| Cause | 4 KiB | Sparse links | Devices | Real sizes |
|---|--:|--:|--:|--:|
| Signature checks and their cache | 64; 33 | 201; 59 | 365; 207 | 96; 41 |
| Hashes, checksums, signing | 29; 19 | 50; 18 | 75; 47 | 67; 44 |
| Copies, allocation, encoding | 42; 4 | 63; 1 | 97; 1 | 120; 72 |
| TLS, socket calls, handshakes | 20; 9 | 100; 40 | 172; 72 | 115; 77 |
| Tasks and wake-ups | 7; 4 | 63; 5 | 161; 143 | 24; 18 |
| Store, index and syncs | 29; 2 | 69; 7 | 129; 88 | 24; 7 |
| State machine | 31 | 69 | 86 | 29 |
| **All** | **221; 71** | **628; 131** | **1,073; 559** | **478; 260** |

Verification takes 1.8 to 3.4 times its roofline. The [causes](shared-signatures.md#why-a-check-exceeds-its-unit-cost) are batches that are smaller than assumed, and the slow start of a core after a sleep.

## Budgets

NATS [saved 32,600 writes/s at 152 µs](release-0.3-figures.md#one-machine) on 12 cores without AVX-512. On another such machine it saved 28,800 at 196 µs, so these budgets are the stricter ones. A rate's
budget assumes 91% busy cores, as today. Today's figures are medians or midpoints of three runs, of `7eda8e0` for 4 KiB and otherwise of release 0.3; those with AVX-512 are from the profiles above. The last column is what the plan leaves for the state machine, the store, allocation and cache misses.

| Target, without AVX-512 unless stated | Measured today, µs | Of that, above the roofline | Budget | Planned roofline | Left |
|---|--:|--:|--:|--:|--:|
| 4 KiB, twice NATS's rate: 65,200/s | 275 | 133 | 168 | 92 | 76 |
| 4 KiB, NATS's CPU time | 275 | 133 | 152 | 92 | 60 |
| 4 KiB, four times its rate: 130,400/s | 275 | 133 | 84 | 92 | None |
| The same with AVX-512, if NATS is no faster there | 221 | 150 | 84 | 52 | 32 |
| Full size, 0.55 times the CPU time | 528 | 238 | 290 | 195 | 95 |
| Full size, 90,000 writes/s on 24 server cores | 528 | 238 | 243 | Under 195, since more is shared | Over 48 |
| Devices with AVX-512, half the CPU time | 1,073 | 514 | 537 | 137 | 400 |
| Real sizes, 0.6 times the CPU time | 846 | 276 | 508 | 443 | 65 |

Other limits, all estimated:

| Resource | At twice NATS's rate | At four times | Available |
|---|--:|--:|---|
| Disk | 1.2 GB/s | 2.4 GB/s | [1.0 to 1.5 GB/s sustained](journal-writes.md#the-share-on-version-2), and [once 0.45](store-cost.md#large-blobs-against-the-release) |
| Mean latency that 1,024 writes in flight allow | 15.7 ms | 7.9 ms | Today it is 26 ms. A write waits for three syncs and five steps in series. |
| The generator, at 55 to 72 µs per write | 4.7 cores | 9.4 cores | 12 cores |

With real sizes, 60% of a 1.5 GB/s disk is 4,800 writes/s, or 4 cores at today's cost. So CPU time does not explain why that share is missed.
