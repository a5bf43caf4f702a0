# The figures of the first release

These were measured up to `678d78e`, against the targets of that time. [docs/performance.md](../docs/performance.md) has the current ones.

The main job is to save a write: a client appends a blob and verifies a majority co-signed checkpoint that includes it.
All runs use real processes, default settings, TLS, fsync and audits. Simulated clients share connections and a cache of verified
signatures, and verify 1% of operations without it. [The documentation](../crates/bucketlog-bench/README.md) describes the tool.

"Full size" is 3 million buckets, 60 providers, 5 ledger nodes and blobs of 64 to 4,096 bytes. "One machine" is an otherwise idle
32-vCPU AMD EPYC virtual machine that also runs the generator. Unless a figure says [Zen 5](#with-avx-512), it is a Zen 3, which lacks
the AVX-512 instructions of the fastest signature verifier. `baseline` is a [git tag](baseline.md). A list of figures gives every run. No run had a violation.

| | Measurement | Required | Goal | Figure | Result | `baseline` | Command and hardware |
|---|---|--:|--:|---|---|---|---|
| P1 | p99 at 40,000 writes/s | 100 ms | 50 ms | Uniform, from a cold start: 111, 470, 2,050 ms. Zipf: 116, 135, 149 ms. Zen 5: 101, 102, 129 ms; Zipf 102, 112, 128 ms. | **Missed** | 650, 686, 743 ms | [Full size](#full-size-on-one-machine) |
| P2 | Highest rate with p99 at most 250 ms | 60,000/s | 100,000/s | 30,000, 55,000, 55,000/s. Zen 5: 60,000/s in all three runs. | Required met on Zen 5, **missed** on Zen 3 | Under 40,000/s | [Full size](#full-size-on-one-machine) |
| P3 | 3 nodes: rate against the best peer | 2x | 4x | 1.08x NATS; 1.80x etcd. Zen 5: 1.83x NATS, or 1.44x its best tuning run. | **Missed** | 0.69x NATS | [Peers](#three-nodes-against-nats-jetstream-and-etcd) |
| P4 | Server CPU per write against the best peer | 1x | 0.5x | 1.96x NATS; 1.12x etcd. Zen 5: 1.14x NATS. | **Missed** | 2.3x NATS | The same |
| P5 | 4 to 256 KiB: 3 x payload rate against the disk | 60% | 85% | 63% and 68% of 2,775 MB/s, in 6 s runs. On another machine, with 5 cores of steal time, 14% to 38% of 4,871 MB/s. | Required met on one of two machines | Not measured | `benchmarks/large_blobs.py --gigabytes 12`, one machine. [8 vCPUs](release-0.3-figures.md#the-store): 79% to 88%. |
| P6 | A machine per provider: rate with p99 at most 100 ms | 120,000/s | 400,000/s | 90,000/s. At 120,000/s, p99 is 114, 123 and 124 ms. | **Missed** | Not measured | [Separate machines](#one-provider-per-machine) |
| P7 | A provider killed, paused or slow: slowest write | 2 s | 300 ms | 458, 481 and 469 ms; 1.9 s on one machine with 6 cores of steal time | Required met | Not measured | [60 machines](first-release-faults.md#failed-providers-at-40000-writess), one run each of an earlier build |
| P8 | Hand-off: added to the slowest write | 250 ms | 25 ms | 30, 32 ms | Required met | Not measured | `scenario handoff --server-cpus 0-17 --generator-cpus 18-29`, one machine |
| P9 | Migration: write pause; copy rate against the link | 500 ms; 50% | 50 ms; 85% | Real-size blobs: 137 ms; 81%. Small entries: 107 ms; 37%. | Required met, but the rate is **missed** with small entries | Not measured | [A machine per provider](release-0.3-figures.md#migration) |
| P10 | Ledger bytes/s; rounds that it decides | 100 KB/s; 1% | 30 KB/s; 0.1% | 5.7, 5.8, 10.2 KB/s; 0.005%, 0.009%, 0.16% | Required met; goal met in two runs | 26 to 50 KB/s; 0.6% to 1.3% | [Full size](#full-size-on-one-machine), over the whole curve |
| P11 | Wide area: p50 above three round trips | 25 ms | 5 ms | 11 to 14 ms above three times the added delay, in three runs | Required met | Not measured | [Separate machines](#one-provider-per-machine) |
| P12 | Provider memory; restart | 400 MB; 3 s | 150 MB; 1 s | Mean 185, 187, 192 MB; 1.02 s under load, in one run | Required met | 153 to 156 MB, after a shorter load | [Full size](#full-size-on-one-machine) |

[first-release-faults.md](first-release-faults.md) covers faults, overload and reads, and [the documentation](../docs/reference/accountability.md) the cost of audits.

## Full size on one machine

```sh
full_size="bucketlog-bench run --json --providers 60 --buckets 3000000 --generator-threads 6 --read-back-limit 200"
benchmarks/latency_curve.py trace > trace.csv
$full_size --trace trace.csv --history history.jsonl
benchmarks/latency_curve.py summarize < history.jsonl > latency-curve.csv
benchmarks/latency_curve.py plot < latency-curve.csv > latency-curve.svg
$full_size --rate 40000 --warm-up 1s --duration 8s    # for baseline
```

Three runs at `31424fa` alternated with three of `baseline`. The steps ran in the order below, starting right after the buckets were
created. They are short, so they show no sustained rate. Each cell is p50; p99 in ms.

| Writes/s | Measured for | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| 40,000 | 15 s | 103; 470 | 100; 2,050 | 69; 111 |
| 40,000, Zipf 0.99 | 10 s | 74; 149 | 60; 116 | 66; 135 |
| 10,000 | 3 s | 21; 36 | 16; 33 | 17; 39 |
| 20,000 | 3 s | 35; 55 | 30; 57 | 30; 54 |
| 30,000 | 3 s | 79; 130 | 48; 90 | 49; 82 |
| 50,000 | 6 s | 168; 341 | 112; 186 | 117; 202 |
| 55,000 | 6 s | 1,603; 2,618 | 131; 218 | 134; 223 |
| 60,000 | 6 s | 1,314; 2,673 | 179; 323 | 466; 1,108 |
| `baseline` at 40,000 | 8 s | 295; 743 | 278; 650 | 279; 686 |

![p50 and p99 against the offered rate](latency-curve.svg)

The plot shows [the median](latency-curve.csv) of the three runs. Its peak at 40,000 comes from the first seconds of runs 1 and 2.
In run 2 the disk's flushes took over 20 times as long as usual for 3 s, [for an unknown reason](ledger-compaction.md), and the
p99 per second was 120 to 134 ms from the ninth second on. Run 1 had 0.4 cores of steal time, and the others under 0.05.

| Over the whole curve | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| CPU per write: servers; generator, in µs | 534; 73 | 523; 73 | 535; 73 |
| Creating the buckets | 76 s | 65 s | 64 s |
| Largest ledger node | 1,173 MB | 1,165 MB | 1,154 MB |

P12's restart and P7's figure for one machine come from one run at `e6c6144`, with `--rate 40000 --duration 17s --faults FILE`:
one provider is killed for 2 s, one paused for 2 s, and one delayed by 300 ms for 3 s.

## Roofline

At 60 providers, a saved write needs up to 8 Ed25519 verifications on providers, and one signature in the client. At the
[AVX2 unit costs](signatures.md) of 21 µs per batched verification and 6.5 µs per signature, that is 175 µs, or
183,000 writes/s on 32 cores. **P2's 55,000/s is 30% of that.** Those unit costs are from a faster processor, and the bound omits
packets, syncs and hashing, so the share of the true bound is higher.

At saturation, with `--buckets 200000 --concurrency 8192`, the machine saves 57,400 to 59,500 writes/s. The servers then use 400 µs
per write and the generator 50 µs, and 5 cores stay idle. At 40,000/s the servers use 550 µs, because providers spend spare CPU on
[shorter steps](step-pacing.md). A write waits for five steps of about 12 ms, so P1 depends on the CPU cost of a step.

## Three nodes, against NATS JetStream and etcd

`benchmarks/peers/compare.py --tuning-duration 2 --warm-up 1 --duration 8` ([setup](../benchmarks/peers/README.md)) on one machine,
without steal time: 12 server cores, 4 KiB, 1,024 in flight. Each cell is the median and range of three alternating runs. The peers
neither sign nor use TLS, and each of Bucketlog's three replicas verifies a signature and hashes the blob.

| System | Writes/s | p99, ms | Server CPU per write, µs |
|---|--:|--:|--:|
| Bucketlog `e6c6144`, 4 threads, unpinned | 35,400 (33,500 to 38,100) | 45 (44 to 48) | 304 (284 to 326) |
| NATS, 3 streams, pinned | 32,800 (30,200 to 35,500) | 77 (66 to 91) | 155 (148 to 166) |
| etcd, 4 connections, pinned | 19,700 (14,400 to 24,800) | 159 (125 to 183) | 272 (232 to 401) |
| `baseline`, 4 threads, pinned, three 6 s runs afterwards | 22,600 (22,600 to 22,900) | 62 (60 to 63) | 356 (350 to 357) |

The peers are Debian unstable's packages. Each system's setup was the fastest in its tuning runs: of ten for NATS, which ranged from
16,400 to 29,500 writes/s, of six for etcd, and of four for Bucketlog.

## With AVX-512

These are three runs each at `9870647` on a 32-vCPU Zen 5 virtual machine, with the commands above. `baseline` was not run on it.

| Full size | Measured for | p50, ms | p99, ms |
|---|--:|--:|--:|
| 40,000 writes/s from a cold start | 15 s | 73, 55, 59 | 129, 101, 102 |
| 40,000 writes/s, Zipf 0.99 | 10 s | 65, 49, 57 | 128, 102, 112 |
| 50,000 writes/s | Up to 6 s; the trace then reached its disk limit | 89, 72, 88 | 154, 127, 140 |
| `$full_size --rate 60000 --warm-up 3s --duration 12s` | 12 s | 115, 118, 97 | 202, 227, 164 |

At 60,000 writes/s the servers use 372 to 375 µs per write. The first run of the trace had about 0.3 cores of steal time.

| Three nodes | Writes/s | p99, ms | Server CPU per write, µs |
|---|--:|--:|--:|
| Bucketlog, 4 threads, pinned | 34,800 (32,700 to 34,900) | 69 (64 to 76) | 284 (282 to 294) |
| NATS, 3 streams, unpinned | 19,000 (18,400 to 21,600) | 150 (122 to 215) | 250 (237 to 252) |
| etcd, 4 connections, unpinned | 18,600 (18,100 to 19,300) | 133 (126 to 133) | 350 (349 to 350) |

That comparison is less reliable than the one on Zen 3. Other jobs used 1.6 cores on average, and NATS reached 24,100 writes/s in its
tuning run.

## One provider per machine

At `31424fa`, each of 60 providers has an AMD EPYC virtual machine with 4 cores, and each of 5 ledger nodes one with 2, set up with
`benchmarks/hosts.py`. Traffic passes through tunnels that use the same cores. Six generators with 8 cores each run:

```sh
bucketlog-bench run --network network.json --start-at TIME --first-bucket N --buckets 20000 --rate SHARE --warm-up 2s --duration 5s
```

The rows with large blobs or added delay use 2,000 buckets per generator and 4 s. The latencies are the worst generator's, in ms.
No write timed out.

| Load | Writes/s | p50 | p99 |
|---|--:|--:|--:|
| 64 to 4,096 bytes | 60,000, the first run after the start | 27 | 122 |
| | 90,000 | 40, 41, 48 | 81, 92, 97 |
| | 120,000 | 50, 58, 62 | 114, 123, 124 |
| 4 to 256 KiB | 12,000 | 21 | 48 |
| | 24,000 | 25 | 97 |
| | 40,000 offered and 39,600 saved: 2.4 GB/s of payload | 691 | 1,782 |
| 64 to 4,096 bytes, with 20 ms added to every packet that a machine sends | 3,000 | 133, 134, 134 | 193, 197, 201 |

At 120,000 writes/s a provider uses 1.4 cores and its tunnels 0.5. Its threads wait for a CPU longer than they run, although a core
stays idle, and the host takes up to a core from some machines. [Pacing did not help](step-pacing.md#separate-machines), and
larger machines were not tried. With large blobs at 40,000/s, each generator sends about 400 MB/s, and the best one had a p99 of 116 ms.

With the added delay, a TCP handshake took 42.8 ms. The median write takes 3 to 6 ms more than three of those.

## Many faults at once

One run at e6c6144 used 60 providers with 3 cores and 5 ledger nodes with 4, each on its own AMD EPYC virtual machine, whose power could
be cut so that unsynced writes were lost. `benchmarks/hosts.py` set them up. Five generators ran `bucketlog-bench run --network FILE
--external-faults FILE` on 3 million buckets for 420 s, with over 40,000 writes/s and 150 migrations/s, and with reads, deletions and audits.

| Kind | Faults, most of them overlapping |
|---|---|
| Byzantine | One provider withholds, one drops 10% of its blobs, and one equivocates. |
| Power loss | On one provider, on two ledger nodes, on all providers, on all ledger nodes, and on all 65 nodes |
| Disks | A provider's and a ledger node's are emptied, and a provider's is replaced by an old copy. |
| Outages | Partitions of 20 s and 42 s that cut off providers and ledger nodes, a pause of 10 s, and a crash for 40 s |

| Measurement | Result |
|---|---|
| Saved writes, each read back from all three primaries | 17.4 million; none lost |
| Forks, gaps, duplicates, stale or wrong answers | None in 19.4 million operations |
| Writes not saved within 45 s | 0.21% |
| Latency of saved writes | p50 52 ms; p99 8.3 s, and 31 s for a Zipf-distributed load |
| Receipts not seen saved within 30 s | 11,233, of which **126 were in buckets with a quorum**. All were saved in the end. |
| Penalties | The equivocator and the provider that dropped blobs were slashed and evicted. Nobody else was fined or suspended. |
| Time below half of the load after a power loss on all providers | 4 to 5 s |
| Catching up under that load | 60 s after the 20 s partition, and 200 s after the 42 s one. The empty disk had 91% of its 151,000 buckets after 150 s. |

A bucket with two faulty primaries saves nothing until one of them has recovered. Each faulty provider also sends its rounds to the
ledger, which decided up to 9,800 a second here. [The journal](promise-check.md#the-second-check) has the schedule and each promise's result.
`benchmarks/check_history.py FILE` checks the `--history` of a run independently of the load generator.

## Audits

`bucketlog-bench scenario faulty-primary --behavior B --fraction F` has 50,000 buckets on 6 providers, and 5,000 writes/s for 60 s. The
faulty provider is a primary of every bucket, so it receives 20 samples/s. A challenge is predicted after `4 + 1 / (20 F)` seconds on
average, with an exponential spread. Each cell is one run on an 8-vCPU AMD EPYC VM, and gives the seconds from the fault until the
challenge that slashed the provider, its verdict, and the repair of the last bucket. Every run slashed 500 credits, and had no violation
and no verdict against another provider.

| `B` | 10%, predicted 4.5 s | 1%, predicted 9 s | 0.1%, predicted 54 s |
|---|---|---|---|
| `drop-blobs` | 5.9; 36; 198 | 12.0; 42; 210 | 109; 139; 301 |
| `drop-old-blobs` | 4.4; 35; 199 | 11.4; 42; 205 | 351; 382; 539 |
| `outsource` | 4.7; 35; 194 | 12.8; 43; 205 | 6.1; 36; 194 |
| `skip-cosigning` | 8.3; 39; 199 | 8.4; 39; 199 | 30; 60; 222 |

A challenge under a vote takes at least 4 s more. In 36 further runs of the first two behaviors at 0.1% and `--scale 0.2`, the median was
57 s and the estimated mean 71 s, with a standard error of 11 s. Two of them were stopped before they finished.

| Cost | Result |
|---|---|
| Throughput of 60 providers on an idle 32-vCPU AMD EPYC VM, against a build without audits, scrubbing and anchors | The median of three runs is 1.9% lower, and the alternating pairs differ by 1.0%, 2.9% and 4.5%. It uses 2.6% more CPU per write. |
| CPU of audits and scrubbing, 60 providers at 200 writes/s on that VM, two runs | 0.33 and 0.35 cores in all, or 5.6 ms/s per provider |
| Resident memory that they add to one of those providers | 3 to 5 MB |
| 100,000 challenges of 1 sample, opened at once against one provider, on a shared 32-vCPU VM | All passed in 390 s, with no verdict |

The throughput is that of `bucketlog-bench run --providers 60 --buckets 200000 --generator-threads 6 --concurrency 8192 --warm-up 3s
--duration 6s`. `audit_samples_per_second` trades the CPU against detection time.

## Faulty primaries

`scenario faulty-primary`, one run each on an 8-vCPU AMD EPYC VM. At 5dfe43a the slowest writes were 0.99, 0.65 and 4.5 s, and at b54fafe 1.4, 1.5 and 6.8 s, on
other VMs of that size. The cause of the rise was not traced.

| Behavior | Slowest write | Most receipts without a result, at once | Receipts without a retry | Outcome for the faulty primary |
|---|---|---|---|---|
| `withhold` | 0.55 s | 966 | 9,594 honored; 406 with evidence, within 40.6 s | Stopped leading after 12.6 s. |
| `slow`, by 2 s | 0.43 s | 1,385 | All 8,949 honored | Deprioritized after 13.0 s. No verdict. |
| `equivocate` | 1.29 s | 2,156 | | Whole stake slashed, and evicted |

## Ledger

`cargo test --release -p bucketlog-ledger --test node measure_full_size -- --ignored --nocapture` runs 5 nodes with default
settings and 60 feeds. These figures are of the first release, from one run in which the nodes and the load shared an otherwise idle AMD EPYC VM
with 8 cores and one disk.

| Measurement | Result |
|---|---|
| Idle CPU | 1.3% of a core per follower, 3.6% on the leader |
| Creating 3,000,000 buckets | 84 s |
| Peak resident memory of a node | 1,017 MiB |
| Reading one provider's feed of 150,000 buckets | 2.1 s |
| Submission to all three feeds, 200 decisions/s, in the 8 s after that creation | p50 3.9 ms, p99 261 ms |
| The same at 2,000/s, afterwards | p50 3.8 ms, p99 6.4 ms |
| At 20,000/s, 10 per transaction | p50 12 ms, p99 117 ms |
| At 50,000/s, 50 per transaction | Not sustained: p50 1.1 s |
| Leader killed, until the next commit | 530 to 610 ms |
| Restart, until current | 1.1 to 2.2 s |
| Rebuilding an empty node from a snapshot during 2,000 decisions/s | 17 s; decisions p50 5.2 ms, p99 16 ms, at most 136 ms |
