# The cost of a write on 60 providers

## Problem

At full size a write took 435 µs of server CPU time, or 0.96 times that of 0.3, where 0.55 is required. [The earlier attribution](write-path-costs.md) was of three
providers. This entry counts the work on 60, computes its roofline, and lists what was changed. **The changes gain about 2%, and the targets remain missed.**

## Counts and profile

This is one run of `61cf00d0` on a 32-vCPU AMD EPYC virtual machine without AVX-512. It took 434 µs per write, at a p50 of 41 ms and a p99 of 134 ms while `perf` ran.

```sh
bucketlog-bench run --providers 60 --buckets 100000 --generator-threads 6 --warm-up 3s --duration 6s --rate 40000
perf record -e cpu-clock -F 500 -a -g -- sleep 4    # from the fifth second
```

The providers' counts are ten times those of six providers' `/metrics`. The last two are of the whole machine, and so include the generator.

| Per write | Count |
|---|--:|
| Steps; batches of checks | 0.124; 0.124 |
| Signatures made; verified | 0.121; 3.70 |
| Syncs; journal bytes | 0.134; 7,577 |
| Messages between providers; their bytes | 6.1; 5,848 |
| TCP segments, with pure acknowledgements | 5.6 |
| Context switches | 2.4 |

System calls and TLS records were not counted. A step sends one record and makes one call for each peer that it has messages for, which the code and
[the earlier estimate](write-roofline.md#counts) put at 4.2 per write.

The measured column groups the samples of the workers' and the store's threads by the name of their function, so inlined code counts for its caller. The roofline is
these counts times [the unit costs](write-roofline.md#unit-costs).

| Cause | Measured, µs | Roofline | Reason for the difference |
|---|--:|--:|---|
| Signature checks and signing | 95 | 95 | None. A check takes 25 µs in batches of 30, which is below the unit cost of 26, because keys are cached. |
| SHA-256, BLAKE3 and checksums | 26 | 17 | |
| TLS | 14 | 9 | rustls allocates and copies for each record. |
| Socket calls: 44 to send, 16 to receive | 60 | 37 | On loopback the sender also runs the receiver's TCP, and 1.4 segments are further ones. |
| The sync thread | 33 | 6 | A sync of a growing ext4 file waits for three or four requests, and takes 250 µs. |
| Sleeps, polls, interrupts and page faults | 24 | 4 | |
| Copies 24, allocator 18 | 42 | 3 | |
| State machine 50, store 19, encoding 15, the provider's own code 15, other libraries 29 | 128 | None | |
| **Together** | **422** | **171** | The ledger adds 7, and the providers' other threads the rest. |

## What stands in the way

- **The budget is 280 µs, and the roofline takes 171 of them.** The 251 µs above it would have to fall to about 100.
- **That excess has no large part.** In a profile by source line, of 16 providers at 8,000 writes/s on a loaded machine, the largest line outside the curve arithmetic and the kernel had 1.5% of the samples. It hashes Merkle
  paths. No other had 1%. The lines at the top are mostly the first reads of a structure. The likely cause is cold caches, since a step handles only eight new writes between two sleeps. No machine had hardware counters to confirm it.
- **Longer steps are the only large gain that is known, and they miss the latency target.** [Steps of 23 ms](shared-signatures.md#a-longer-delay-on-busy-links) took 329 µs at a p99 of 101 ms, and steps of 8.4 ms took 465 µs at 47 ms. A line through
  those two points gives 253 µs per write and 1,180 µs per step, so 280 µs would need steps of about 65 ms.
- **Saved time shortens the steps,** because [their interval](step-pacing.md) follows the wait for a CPU. A gain therefore appears partly as latency.
- With three providers, twice NATS's rate allows about 100 µs per write, and [the roofline](write-roofline.md) is 92.

## Each change

The ledger's row is from three pairs of runs with 60 providers, five ledger nodes and 200 writes/s. The others are means of four pairs of profiles, in which the old and the new build ran
at the same time on a machine with a load average above 90. Their unit is 1% of the time in signature checks, which no change affects. *Sparse* is 10 providers at 4,000 writes/s with steps of 8 ms, and *dense* is three providers with 1,024 writes of 4 KiB in flight.

| Change | Measured group | Before | After |
|---|---|--:|--:|
| `14f10429`: the ledger commits anchors in groups, at most 100 ms apart | The ledger's CPU time, in ms per second | 352; 370; 357 | 187; 212; 193 |
| `9ffab25b`: a delayed checkpoint is hashed once, and both followers share its leaf | Building and signing the batch: sparse; dense | 8.6; 10.9 | 6.3; 7.2 |
| `6f822171`: the batch of checks omits a follower's own signature | Collecting the checks | 8.0; 3.0 | 5.9; 2.5 |
| `ef738551`: the sync thread sleeps only if the next request comes early | That sleep | 2.1; 0.7 | 0.1; 0.0 |
| `b55e35c1`: the parity prefetches its next block | The parity | 2.2; 13.7 | 2.2; 11.3 |
| All of these | The providers | 458; 561 | 458; 560 |

Each of a healthy ledger's anchors had its own round of replication. Grouping them saves 4 µs per write at 40,000 writes/s. An anchor now waits up to 100 ms if there are 50 or more providers, which delays a provider's start
and its challenges by as much. With three providers it does not wait.

The other four save 1.4% and 1.3% in their groups, and **the profiles' totals do not show that.** Without `perf`, five sparse pairs took 1% to 7% less time, and four dense pairs from 10% less to 5% more. At 200 writes/s, the 60 providers took 2% to 5% more
in all three pairs, for an unknown reason. The new build of all those pairs still had the first two failed attempts below.

## What failed

| Attempt | Result |
|---|---|
| `3f28b462`: a hashed value's fields are collected in one buffer, without a call of `memcpy` for each | 13.1 to 13.7, and 31.7 to 31.3. Reverted. The wrong guess was that the number of those calls matters. |
| A delayed checkpoint in a `Box`, so that its list is smaller | Two more allocations per write, which exceeded the limit of `uncontested_write_makes_few_allocations` |
| The program's code copied to huge pages at the start | 372, 314, 303 and 338 µs against 359, 344, 304 and 323, in sparse pairs |
| `fallocate` ahead of the journal | In a C program on a loaded machine, a sync of 40 KB took 117 and 134 µs against 148 and 163. That would be 1.5% of a write. It is not adopted, because [it was the slowest variant on an idle machine](journal-writes.md#what-a-sync-costs-and-what-does-not-help). |
| `O_DSYNC` in the same program | 149 and 155 µs |

| Not built | Estimate, and reason |
|---|---|
| A paced worker syncs on its own thread | 2%. A stalled disk would then stop its keepalives and reads. |
| Sparse weights in the batch equation | 1%. Their entropy would need a proof. |
| An own TLS record layer that decrypts in place | 2%, for security-critical code |
| All providers step at the same instants | Longer steps at the same p99, but a worse p50, and only for providers that share a machine |
| A checkpoint waits for a proposal, and does not leave with a vote | 0.15 checks, or 1%, for a longer delay at the followers |

[Profile-guided optimization](write-path-costs.md#profile-guided-optimization) addresses cold code directly, and has not been measured on 60 providers.

## Result

These are three alternating runs of `d99df104` (0.3) and `61cf00d0` on the machine of the profile. Each cell lists every run in order. **The host was not idle:** the vCPUs waited for it for 11, 29 and 14 s in the runs of 0.3, and for
13, 103 and 49 s in the others, which each lasted 110 to 150 s. The peers' rows with up to 4,096 writes in flight belong to the former.

### Sixty providers

The command is the one above with 300,000 buckets and for 10 s, so **it is a tenth of the full size's buckets.** Every run saved 40,000 writes/s, with no unsaved write and no violation.

| Measurement | 0.3 | `61cf00d0` |
|---|--:|--:|
| Server CPU per write, µs | 514; 496; 510 | 451; 409; 426 |
| Of that, the ledger | 10.5; 11.8; 11.3 | 6.5; 9.0; 8.0 |
| p50, ms | 58; 70; 56 | 29; 63; 80 |
| p99, ms | 105; 170; 96 | 47; 234; 154 |

The ratio of the medians is 0.84, and that of the first pair, which the host disturbed least, is 0.88. **This is no gain over [the 0.96 at full size](bytes-per-write.md#full-size).** There, 0.3 waited longer for the disk, and a run that waits takes less CPU time.

### Three nodes

These are from `measure_setup` of `benchmarks/peers/compare.py`, with four pinned CPUs for each node, for 8 s after 2 s of warm-up.

| System | In flight | Writes/s | p99, ms | µs per write |
|---|--:|--:|--:|--:|
| **`61cf00d0`, 6 threads** | 8,192 | 52,485; 48,019; 50,366 | 298; 319; 377 | 203; 207; 180 |
| The same | 4,096 | 39,472; 43,001; 48,692 | 207; 183; 167 | 203; 216; 190 |
| 0.3, 4 threads | 4,096 | 39,225; 45,562; 37,939 | 196; 208; 212 | 277; 225; 272 |
| **NATS 2.15.1, 12 streams** | 8,192 | 49,241; 47,529; 55,945 | 328; 346; 340 | 141; 141; 122 |
| The same | 4,096 | 32,145; 47,896; 48,404 | 572; 222; 217 | 209; 140; 138 |
| The same, once | 16,384 | 44,618 | 640 | 150 |
| NATS, 24 streams, once | 8,192 | 45,256 | 519 | 156 |

**The rate is 1.02 times that of NATS, at 1.44 times its CPU time.** That is worse than [the earlier 1.11 and 1.36](write-path-costs.md#result), which were from another machine and runs of 5 s. At 4,096 writes in flight, the rate
is 1.10 times that of 0.3 and the CPU time 0.75 times, where they were 1.22 and 0.76. The commit before this entry's changes did not run here, so a regression is not excluded.

### Latency against load

![p50 and p99 against the saved rate, for Bucketlog, NATS JetStream and etcd](peer-latency.svg)

The plot has [the medians](peer-latency.csv) of the table above, and of these closed-loop runs of 2 s after 1 s of warm-up. Bucketlog had 4 threads, NATS 3 streams, and etcd 3.5.30 four connections. `compare.py --curve` measures such
points with one setup for each system.

| System | In flight | Writes/s | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| Bucketlog 0.4 | 16 | 4,403; 4,488; 4,436 | 3.5; 3.5; 3.5 | 6.2; 5.6; 6.2 |
| Bucketlog 0.4 | 64 | 8,371; 8,332; 8,603 | 7.3; 7.4; 7.2 | 11.3; 11.6; 10.7 |
| Bucketlog 0.4 | 256 | 22,292; 20,292; 20,994 | 10.7; 11.6; 11.3 | 20.4; 22.8; 26.0 |
| Bucketlog 0.4 | 1,024 | 43,522; 38,684; 40,173 | 22.2; 24.6; 24.3 | 40.2; 48.9; 40.3 |
| NATS JetStream | 16 | 3,841; 4,020; 3,676 | 3.8; 3.4; 3.9 | 13.1; 19.0; 15.5 |
| NATS JetStream | 64 | 7,286; 10,800; 11,270 | 6.4; 5.0; 4.8 | 44.6; 27.0; 22.7 |
| NATS JetStream | 256 | 18,010; 22,530; 22,938 | 11.3; 9.9; 8.9 | 45.1; 35.3; 41.2 |
| NATS JetStream | 1,024 | 32,434; 32,214; 31,308 | 27.9; 29.3; 29.0 | 70.2; 76.5; 81.5 |
| etcd | 16 | 5,431; 5,236; 5,800 | 2.6; 2.7; 2.5 | 13.2; 11.4; 10.7 |
| etcd | 64 | 12,390; 10,718; 11,573 | 4.1; 4.8; 4.3 | 26.9; 26.3; 25.7 |
| etcd | 256 | 18,022; 16,103; 18,038 | 11.1; 12.2; 10.6 | 55.9; 56.9; 56.1 |
| etcd | 1,024 | 23,012; 21,664; 23,410 | 36.6; 37.7; 36.7 | 89.6; 111.5; 97.0 |
| etcd | 4,096 | 25,416; 24,645; 24,057 | 162.7; 164.0; 169.3 | 253.8; 275.1; 279.3 |

Up to 1,024 writes in flight, Bucketlog's median p99 is 0.4 to 0.6 times that of either peer. With 64, both peers have a lower p50 and a higher rate.

## Checks

The changes touch no format and no voting rule. The simulator passed 20,000 seeds from 2,000,000,000,000, 4,000 with `--migrations` and 1,000 with `--slow-links`. The mutations' patterns were checked, but the mutations were not run.
