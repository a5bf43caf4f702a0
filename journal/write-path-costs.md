# The costs of a write, and the changes that lowered them

## Problem

Three providers took 217 µs per write, where NATS JetStream took 159 and the [roofline](write-roofline.md) is 92. The profile had been called flat.
This entry attributes it, and lists each change with its own gain.

## Method

All times are from idle 32-vCPU Zen 3 virtual machines without AVX-512, in µs of server CPU per write. The load is 4,096 writes of 4 KiB in flight on
100,000 buckets and three providers with four CPUs each, for 3 or 4 s. A tenth of the writes lack writer keys.

**One build varies from 159 to 225 µs with the host's other tenants,** so totals cannot show a gain of 3%. Each run was therefore sampled with `perf`, and
divided by the sampled function. A change's gain is the difference in the group that it affects. The machines have no hardware counters, so instructions and cache misses are from Callgrind.

## Where the time went

This is one call-graph profile of `a329e225`, at 203 µs. The followers' column is the sum of both. An empty cell is of code that both roles share.

| Cause | Leader | Followers | Together | Planned roofline |
|---|--:|--:|--:|--:|
| Signature checks, of which decompressing the key and R is 15.8 | | | 39.6 | 44 |
| Blob hashes, entry IDs and authenticators | | | 9.8 | 4 |
| Store: staging the entry | 1.6 | 3.7 | 5.3 | 9, with the messages |
| Store: the ballot's records | 2.7 | 3.0 | 5.7 | |
| Store: the commit, with the anchor's leaf and the index rows | 6.5 | 11.1 | 17.6 | |
| Store: loading the bucket, and prefetching heads | | | 7.5 | |
| Store: the sync and flush threads | | | 8.6 | 2 |
| State machine, with its Merkle paths and signing | | | 56 | 12, with the anchor's leaf |
| Decoding and encoding messages | | | 14.4 | |
| TLS | | | 16.7 | 11 |
| Socket calls and polls | | | 10.7 | 9 |
| Admission, replies and the rest | | | 11 | |

So the cryptography and the kernel are near their roofline. The excess is the state machine, the store and the messages, which have none.

| Counted per write | 1,024 in flight | 4,096 | 4,096, with the step interval |
|---|--:|--:|--:|
| Signatures verified | 1.41 | 1.31 | 1.29 |
| Batches of them | 0.25 | 0.07 | 0.05 |
| Signatures made | 0.11 | 0.06 | Not recorded |
| Steps | 0.35 | 0.10 | 0.06 |
| Syncs | 0.030 | 0.023 | 0.022 |
| Journal KB; link KB | 17.6; 12.1 | 17.9; 12.4 | Not recorded |

The checks are the leader's one, 0.2 for writers without keys, and 0.1 to 0.2 of providers. So **no signature is checked twice, and deferring the providers' would gain at most 3 µs.**

Outside the cryptographic libraries, the three shards and their stores execute about 235,000 instructions per write. With caches of Zen 3's sizes, Callgrind counts 9,000 misses of the
instruction cache and about 3,000 of the second level. One visit to a bucket runs more code than the instruction cache holds. No function has 3% of those instructions, apart from 890 calls of `memcpy`.

## Each change

| Change | Group | Before | After |
|---|---|--:|--:|
| A worker with many open rounds spaces its steps by up to 4 ms | All | 192; 178 | 163; 167 |
| | Of that, the kernel | 26.3; 21.3 | 17.8; 17.7 |
| Decompressed keys are cached | Decompression | 14.7; 16.3 | 11.1; 10.7 |
| ring encrypts TLS records with VAES | AES-GCM | 11.6; 10.9 | 5.9; 5.9 |
| | The same with 4 to 256 KiB | 122 | 60 |
| A shard remembers 64 valid signatures, empty paths share no count, timers compare no IDs, and more is prefetched | The project's own code | 90; 83 | 95; 81 |
| Identifiers are hashed as integers, and short varints are inlined | | | Not timed |
| Busy devices go to the workers that read no link | | | Not timed alone |

The fourth change **shows no gain,** although a line profile had put about 4 µs on those sites. The fifth addresses 13,000 instructions. The last follows from a profile in which the two workers that read
links had 3,500 samples each, and the others 2,850.

The key cache needs a batch verifier that takes points, which no library has. [It was rejected before](shared-signatures.md#why-a-check-exceeds-its-unit-cost) as worth nearly nothing with three providers, which
counted only the providers' keys. The equation is 20 lines over dalek's arithmetic. Single signatures and failed batches still go to ed25519-zebra, and the tests compare both on ZIP-215's edge cases.
A short run has fewer hits than a long one. With only hits, decompression would take 8 µs. A writer that saves once gains nothing.

[Spacing the steps had failed before](workers.md#the-step-interval), with 1,024 writes in flight, where the wait is a large share of a write's latency. The interval now starts at 450 open rounds per worker.

## What failed

| Attempt | Result |
|---|---|
| One code generation unit; that with fat LTO | 215 and 197; 219 and 208, against 221 and 196. The builds took 504 and 790 s instead of 274. |
| jemalloc with huge pages | The allocator fell from 12.5 to 10 µs, and the totals were 221 and 237. |
| mimalloc never returns memory | 218 and 223 |
| One thread per provider, with a quarter of the load | 203, and about the same time in each group. **So contention and transfers between cores are not the cause.** |
| The spaced step also waits for its sync | 167 and 176, against 163 and 167 |
| Syncs 4 ms apart instead of 2 | Half as many syncs. 160 and 168, against 163 and 167. |
| Steps 8 ms apart; also 8,192 writes in flight | 171 and 158; 167 |
| 8 cached buckets instead of 256 | 176 |
| Padding SHA-256 by hand, and hashing one buffer instead of each field | At most 13 of 101 ns per hash |

| Not built | Reason |
|---|---|
| The store's `ShardWriter`; a link for each shard | They remove contention, which the run with one thread rules out. The locks have about 3.5 µs in a line profile. |
| A checkpoint message without the follower's own signature | An estimated 3.5 µs, for a change of the protocol |
| A proposer without its second sync | After a restart it could not yield. Two such proposers and a silent third primary would block the round. |
| A leader that relies on its authenticator | It would save 25 µs. But a writer could block a bucket during a ledger outage, and dispute a receipt that no follower can accept. |
| Own field arithmetic with four signatures per AVX2 vector, or uncompressed points in each request | An estimated 14 or 8 µs. No library has either, and dalek cannot build a point from its coordinates. |

## One bucket

The rate of one bucket stopped near 38,000 writes/s while the providers used 1.6 cores. **The limit was the load generator.** One SDK client serves a bucket on one task, which took 28 µs per write in a profile on another
machine. `--clients` now divides a bucket's devices among several clients.

| Offered writes/s | Clients | Saved writes/s | p99, ms |
|--:|--:|--:|--:|
| 40,000, on another machine | 1 | 38,500 | 442 |
| 40,000 | 4 | 39,900; 40,000; 40,100 | 53; 53; 44 |
| 55,000 | 4 | 55,100 | 151 |

The runs took 5 to 7 s. The target is met by a change of the measurement, and 0.3 was not measured that way.

## Result

These are from one machine, with `measure_setup` of `benchmarks/peers/compare.py`, four CPUs for each node, and `4a2dd017`. The measured runs alternated, and took 5 s after 2 s of warm-up. Tuning runs took 3 s.

| System | In flight | Writes/s | p99, ms | µs per write |
|---|--:|--:|--:|--:|
| 0.3, 4 threads | 4,096 | 46,209; 50,241; 48,306 | 169; 159; 162 | 241; 219; 232 |
| **`4a2dd017`, 6 threads** | 4,096 | 62,110; 58,912; 57,455 | 122; 134; 133 | 171; 177; 185 |
| The same with profile-guided optimization | 4,096 | 61,566; 67,811; 60,756 | 121; 111; 157 | 167; 152; 162 |
| **NATS 2.15.1, 12 streams** | 8,192 | 50,951; 58,284; 53,142 | 360; 289; 295 | 142; 128; 130 |
| `4a2dd017`, 4 threads | 1,024 | 47,907 | 35 | 195 |
| NATS, 3 streams | 1,024 | 34,677 | 66 | 144 |
| Tuning: `4a2dd017`, 4; 6 threads | 4,096 | 60,965; 62,922 | 113; 115 | 167; 169 |
| Tuning: NATS, 6; 12 streams | 4,096 | 50,122; 49,395 | 162; 233 | 127; 137 |
| Tuning: the same | 8,192 | 53,396; 53,682 | 371; 315 | 126; 128 |

**Both targets are missed: the rate is 1.11 times that of NATS, at 1.36 times its CPU time.** Against 0.3 it is 1.22 and 0.76 times.

The earlier ratio of 1.45 was too favorable. With 1,024 writes in flight, NATS waits for its syncs and uses 5 of its 12 cores. With more, it gains half. Its fastest setup is the largest that was tried, so it may be faster still.
Twice its rate is now 106,000 writes/s, or 100 µs per write, which is about the roofline. The first estimate, that 60 µs had to go, was wrong.

With 4 to 256 KiB and 1,024 writes in flight, in alternating runs of 3 s:

| System | Writes/s | p99, ms | µs per write |
|---|--:|--:|--:|
| 0.3 | 10,700; 10,900; 11,100 | 163; 449; 308 | 847; 763; 794 |
| `4a2dd017` | 11,200; 11,200; 11,100 | 423; 483; 402 | 616; 590; 596 |

That is 0.75 times the CPU time, where 0.6 is required. Both write about 2 GB/s, so the disk probably limits them. **The median p99 is higher than that of 0.3,** for a reason that was not examined. An earlier profile of 696 µs had 196 in the kernel, 102 in copies,
81 in BLAKE3, 60 in AES-GCM and 54 in signatures. `benchmarks/large_blobs.py --gigabytes 8` saved 2,101 MB/s beside a probe of 3,730. The output of its second round was lost.

One closed-loop client has a p50 of 2.1 ms with both versions.

### Profile-guided optimization

It gains about 8%, in three runs whose range lies below the default build's. It is not the default, because it builds twice, with a cluster between. These are the steps, for Linux with `rustup component add llvm-tools`:

1. Build `bucketlog` and `bucketlog-bench` with `-Cprofile-generate=DIRECTORY -Cllvm-args=-runtime-counter-relocation -Cllvm-args=-disable-vp`.
2. Run the benchmark with `LLVM_PROFILE_FILE=DIRECTORY/%c%p.profraw`. Its nodes are killed, so their counters must be mapped to the files, which rules out value profiles. The load was 512 writes of 1 to 16 KiB in flight, a tenth reads, and one thread per provider.
3. Merge the files with `llvm-profdata merge`, and build with `-Cprofile-use=FILE -Cllvm-args=-disable-vp`.

## Checks

The changes touch no protocol or format. The order of timers with equal deadlines has changed, and 5,000 simulator seeds from 2,000,000,000,000 passed. A cluster with 3,000 writes in flight and `--random-faults --seed 7` saved 307,358 writes
without a violation. ring's cipher runs only on processors with VAES and without AVX-512. Of the checks here, only the benchmarks had one, and both ends of their connections used ring.
