# Figures of releases 0.2 and 0.3, and of early builds of 0.4

These runs stood in the documentation until 0.4 replaced the data plane and the store. [docs/performance.md](../docs/performance.md) has the current figures, and repeats those below that were not measured again.
"Released" in the tables is release 0.1, and `7eda8e0` is a build of release 0.2.

## Real devices

Each provider has a machine with 3 cores, and each ledger node one with 4, set up with `benchmarks/hosts.py`. Each of 24 generators has 8 cores and runs:

```sh
bucketlog-bench run --network network.json --start-file FILE --first-bucket N --buckets 125000 \
  --sessions 209 --subscribers 12500 --warm-up 10s --duration 30s --generator-threads 6
```

Together that is full size, with 5,000 new sessions per second and 300,000 subscribers. Every session makes a full TLS handshake. The figures are from `7eda8e0`,
and each run after the first wrote to 360,000 to 960,000 further buckets.

| | Measurement | Required | Figure | Result | Released |
|---|---|--:|---|---|---|
| D1 | Failures; p99 of a write; of a session's first | 0; 100 ms; 250 ms | 40,186 writes/s. 0; 158 ms; 190 ms, with a p50 of 26 ms | The write's p99 is **missed**. | [8,110/s](real-devices.md), without subscribers. At 16,000/s, p99 is 17 s. |
| | With a fourth core on each provider's machine, which the provider may not use | | 0; 106 ms; 125 ms | | |
| | At 60,000 and 80,000 writes/s | | 0; 293 and 639 ms; 341 and 770 ms | | |
| | At 120,000 writes/s | | It saved 93,000/s. 5% of the writes timed out, and one device saw its write saved 40 s after its receipt. | Above capacity | |
| D2 | Time until p99 is D1's again: a provider killed; the ledger down for 10 s; all devices reconnecting | 30 s | No rise above it; 11 s after the restart; 16 s. Nothing failed. | Met | |

The providers' machines limit this. In D1 a provider used 0.9 cores, and its machine's tunnels and virtual disk 1.1. The host took another 0.7 cores from the slowest one,
whose buckets had a p50 of 98 ms.

The next figures are from one machine.

| | Measurement | Required | Figure | Result | `bucketlog-bench` |
|---|---|--:|---|---|---|
| D3 | Round trips of a first append beside a fresh read: with stored state; without | 3; 6 | 3; 6 | Met | `run --sessions 5 --link 20Mbit,600ms` |
| D4 | An idle subscriber: server memory, without the kernel's; CPU per second; TCP payload per day | 40 KB; 20 µs; 10 MB | 16 KB; 13 µs; 1.5 MB | Met | `run --sessions 1 --subscribers 15000 --buckets 30000 --duration 130s`; for traffic, `--subscribers 100 --link 20Mbit,50ms --duration 180s` |
| D5 | The CLI's transfers against plain TLS, at worst: bytes; time | 1.1x; 1.3x | CUBIC: 1.06x; 1.14x. BBR: 1.09x; 1.17x, but 1.23x the bytes for a `put` of 24 MB at 20 Mbit/s and 600 ms. 24 MB at 1 Mbit/s or less is not measured. | **Missed** by that `put` | [`cli_links.py`](#slow-links) |
| | A note from a second process during an upload at 1 Mbit/s | 1 s | `put`: at most 0.85 s in 87. `append`: 7 of 381 took 1 to 1.6 s. | **Missed** by those | The same |
| D6 | Autosave: entries; round trips. A new device's first after 100,000 versions | 1; 1. 3 s | 1.05 with snapshots; 1. 1.06 to 1.18 s in three runs | Met | [`autosave`](#autosave) |

With 1,000 paused subscribers per provider, or one host that sends invalid, repeated or valid calls, no other device failed. In the median of three runs, the p99 of
writes rose from 13 ms to at most 15. The worst of the 12 runs had 27 ms, which is over twice as much. [The journal](admission.md) has the command.

## Servers

These runs share connections and a cache of verified signatures, and verify 1% of the operations without it.

### One machine

An otherwise idle 32-vCPU machine without AVX-512 also runs the generator. The checker read back a sample of the buckets, and found no violation.

```sh
benchmarks/peers/compare.py --systems bucketlog nats --concurrency 4096 8192          # P3, P4
full="bucketlog-bench run --providers 60 --buckets 3000000 --generator-threads 6 --warm-up 3s --duration 30s"
$full --rate 40000                                                                    # P1, P18; also with --zipf 0.99
$full --rate 70000                                                                    # P2
$full --rate 56000 --read-fraction 0.28                                               # P13
bucketlog-bench scenario handoff --server-cpus 0-17 --generator-cpus 18-29            # P8
bucketlog-bench run --providers 3 --ledger-nodes 1 --buckets 1 --generator-threads 6 \
  --rate 40000 --clients 4 --devices 4 --warm-up 1s --duration 7s                     # P15
```

In the first table, three nodes have four cores each, and each cell is the median and the range of three alternating runs of 5 s. NATS and 0.4 (`4a2dd017`) have the fastest of the setups that were tried, and
[NATS](../benchmarks/peers/README.md) neither signs nor uses TLS. [The journal](write-path-costs.md#result) has every run.

| System | Writes in flight | Writes/s | p99, ms | Server CPU per write, µs |
|---|--:|--:|--:|--:|
| **Bucketlog 0.4**, `threads = 6` | 4,096 | 58,900 (57,500 to 62,100) | 133 (122 to 134) | 177 (171 to 185) |
| The same with `threads = 4`, one run | 1,024 | 47,900 | 35 | 195 |
| Bucketlog 0.3 | 4,096 | 48,300 (46,200 to 50,200) | 162 (159 to 169) | 232 (219 to 241) |
| NATS JetStream 2.15.1, 12 streams | 8,192 | 53,100 (51,000 to 58,300) | 295 (289 to 360) | 130 (128 to 142) |
| The same with 3 streams, one run | 1,024 | 34,700 | 66 | 144 |
| etcd 3.5.30, 4 connections, in an earlier measurement | 1,024 | 24,000 (22,200 to 24,600) | 98 (92 to 133) | 226 (221 to 261) |

P1 and P18 are from [three alternating runs](bytes-per-write.md#full-size) of `975befc2` and 0.3, in which no write was unsaved.

| | Measurement | Required | 0.4 | Result | 0.3 |
|---|---|--:|---|---|---|
| P1 | Full size, 40,000 writes/s, uniform: p99 | 60 ms | 1,004, 389 and 324 ms | **Missed** | 968, 915 and 4,235 ms |
| | p50 | | 45, 34 and 36 ms | | 59, 67 and 98 ms |
| | Disk use before the load; at its end | | 18.2 GB; 29.6 GB | | 18.7 GB; 30.8 GB |
| | Setup; all providers' resident memory | | 113 to 120 s; 9.6 GB | | 92 to 94 s; 8.6 GB |
| P18 | The same: server CPU per write, and the median against 0.3 | 0.55x | 419, 448 and 435 µs: 0.96x | **Missed** | 464, 445 and 451 µs |
| P3 | Three nodes: rate against NATS | 2x | 1.11x | **Missed** | 0.91x |
| P4 | The same: server CPU per write | 1x | 1.36x | **Missed** | 1.78x |
| P19 | Three nodes, 4 to 256 KiB, runs of 3 s: server CPU per write, and the median against 0.3 | 0.6x | 616, 590 and 596 µs: 0.75x | **Missed** | 847, 763 and 794 µs |
| P15 | One bucket, runs of 7 s: p99 at 40,000 writes/s from four clients | 250 ms | 53, 53 and 44 ms. One run held 55,000/s at 151 ms. A single client saves at most about 38,000/s. | Met | |
| | Three nodes, median p50 with 1 closed-loop client; with 16 | | 2.3 ms; 3.5 ms | | 2.2 ms; 3.8 ms |

In P1, all providers share one virtual disk. Every run had an interval in which that disk's mean write latency rose from under 0.5 ms to between 5 and 32 ms, and those intervals determine p99.
That disk [stalls in the same way without Bucketlog](bytes-per-write.md#the-disk-stalls-by-itself). Outside those intervals, a typical second's p99 was about 58 ms with 0.4 and 85 ms with 0.3.

The next runs have 60 providers, but **100,000 buckets and 6 s**, so they end before the disk stalls. P8 is the scenario above. In the runs marked *, the host took 0.2 to 0.6 cores. Without a fault, p99 was 46 to 48 ms.

| | Measurement | Required | Figure | Result |
|---|---|--:|---|---|
| P2 | Rate with p99 at most 250 ms | 90,000/s | Of 70,000/s it saved 68,800/s, at a p99 of 1.5 s* | **Missed** |
| P7 | Slowest write with a provider killed; paused; delayed by 500 ms | 600 ms | 394 and 415* ms; 597 and 1,077* ms; 1,054 and 1,725* ms | **Missed** when delayed, and once when paused |
| P8 | Hand-off with 14,400 writes in flight: added to the slowest write | 50 ms | 39 ms | Met |
| P13 | 40,000 writes/s and 16,000 reads/s: p99 of writes; of reads | 100 ms | 98 and 557* ms; 130 and 507* ms | **Missed** |
| P17 | Four providers killed, paused, withholding and delayed: p99 of other buckets | 1.5x | 80 ms, or 1.7x. With one paused or delayed, 56 and 59 ms, or 201* and 254* ms. | **Missed** |
| | The same during the [evacuation](ledger-decisions.md#commits-in-groups) of a provider, with 200,000 buckets | | 3.7 s*, at 34,000 writes/s | **Missed** |

The next figures are from `7eda8e0`, and every run is listed.

| | Measurement | Required | Figure | Result | Released |
|---|---|--:|---|---|---|
| P1 | Full size, 40,000 writes/s, Zipf: p99 | 60 ms | 94 ms | **Missed** | |
| P2 | Full size: rate with p99 at most 250 ms | 90,000/s | Of 70,000/s it saved 52,800/s, at a p99 of 12.7 s. 27,499 writes stayed unsaved. | **Missed** | |
| P13 | P1 and 16,000 reads/s: p99 of writes; of reads | 100 ms | 142 and 381 ms; 170 and 283 ms, at the full rate | **Missed** | |

The ledger decided at most 0.01% of the rounds in those runs.

These are from other machines and earlier commits:

| | Measurement | Required | Figure | Result |
|---|---|--:|---|---|
| [P5](#bandwidth) | Real sizes: 3 x payload against the disk | 60% | 56% of 3,730 MB/s, in one run of 3 s. 97% of a disk that is limited to 500 MiB/s. | **Missed** on the fast disk |
| [P9](#migration) | Migration: longest pause; copy rate against the link | 500 ms; 50% | Real sizes: 212 ms; 68%. 5 and 15 million small entries: 59 and 67 ms; 48% and 38%. | Rate **missed** with small entries |
| [P12](#memory-and-restart) | A provider with 150,000 buckets, 59 peers and 2,000 writes/s: resident memory; restart | 250 MB; 2 s | 212 MB at the peak of 95 s; 0.56 s | Met |
| [P14](admission-controller.md#result) | Three times capacity for 30 s, six providers: saved share of capacity; rounds that the ledger decides | 80%; 1% | 104% to 115% in four runs, because reads get a smaller share; at most 0.15% | Met |
| [D8](admission-controller.md#result) | Separate devices above the capacity of three providers on one core: saved share of capacity; lapsed receipts; recovery | 85%; 0; 10 s | 112% at 1.75 times the capacity for 20 s. At 3.75 times for 60 s, in two runs: 22% and 26%; 0; over 20 s. The generator was saturated. | **Missed** |

### Audits with faulty providers

`benchmarks/audits/run.sh target/release/bucketlog-bench` audits 300 of 30,000 buckets on 60 providers during 10,000 writes/s, on one idle 32-vCPU machine. One provider drops 10% of
its blobs, one does so and fetches them on demand, one is killed, and one withholds writes. Each cell lists every run. [The journal](conclusive-audits.md#measurements) has more.

| | Measurement | Required | Figure | Result | With the audits of 0.3 |
|---|---|--:|---|---|---|
| N4 | Audits of healthy primaries that pass | 95% | 100%, 100%, 100% | Met | 96.7%, 96.7% |
| | The same, in buckets with a faulty primary | | 100%, 100%, 100% | | 74%, 74% |
| N4 | Time until a verdict against the provider that drops blobs | 60 s | 37, 34, 38 s | Met | 35, 35 s |
| N4 | The same, if it fetches them on demand | 60 s | 40, 40, 36 s | Met | 36, 37 s |
| | Inconclusive audits of those two, of 24 | | 0, 0, 0 | | 23, 20 |

### Separate machines

These figures are from `7eda8e0` at full size, with the machines of the device load and 4 cores per provider. The generators use `--rate` in place of `--sessions`, and 4 threads.
Except in P6, they write 40,000 times a second to 600,000 further buckets. No write was unsaved, and the checker found no violation.

| | Measurement | Required | Figure | Result | Released |
|---|---|--:|---|---|---|
| P6 | Rate with p99 at most 100 ms | 160,000/s | 160,000/s for 30 s, at a p50 of 58 ms and a p99 of 151 ms | Latency **missed** | 90,000/s |
| P7 | A provider killed, paused, or delayed by 500 ms, for 9 s: slowest write | 600 ms | 270, 590 and 556 ms. On its return, up to 652 ms. | Met during the fault | 458 and 481 ms |
| P10 | Three sites 60 to 140 ms apart: ledger bytes/s; rounds that it decides | 30 KB/s; 0.1% | 6.0 KB/s; 0.01% | Met | |
| P11 | The same, a primary in each site: p50 above two round trips | 20 ms | 10 to 13 ms, by the leader's site | Met | Three round trips |
| P16 | Catching up after a partition of 40 s | 20 s | Under 6 s. The slowest write meanwhile took 973 ms. | Met | 200 s, beside other faults |
| P17 | Four providers killed, paused, stalling and lossy: p99 of other buckets | 1.5x | 59 ms against 56. With one such primary, 493 ms. | Met | |
| | One of the sites loses power for 20 s: time from its return until every waiting write is saved | 5 s | 8.8 s. Every written bucket was read back. | **Missed** | About 20 s |

While the site was down, the ledger decided about 20,000 rounds a second, and buckets with one primary there had a p99 of 1 s. With 4 threads, the median provider had 253 MB
resident in P6, and 298 MB after the faults. [The journal](first-release-faults.md) has the release's figures under faults.

## Browsers

These figures are of 0.4, in headless Chromium with three providers and a relay on loopback. **All timings come from a loaded machine**, with a load average of 40 to 80 on 32 vCPUs, and with
development builds of the nodes, the relay and the native client. They are upper bounds on time, and no idle machine has been measured. Each cell lists every run of the current design.

```sh
bindings/npm/build.sh && cargo build --workspace --bins --examples
python crates/bucketlog-browser-tests/driver/measure_package.py target/debug/bucketlog target/debug/examples/autosave
```

| | Measurement | Required | Figure | Result |
|---|---|--:|---|---|
| B1 | The npm package's module and scripts with gzip | 1.5 MB | 1.65 MB; 1.49 MB before device keys and shared folders | **Missed** |
| B2 | Round trips of a first autosave with stored state, through a relay without TLS; of each later one | 5; 1 | 5.2 and 4.8; 1.0 | Met. `wss://` adds one to the first, which is **missed**. |
| B3 | Autosave of 4 KiB, p50 above native Rust | 10 ms | 37, 49 and 42 ms, above 21, 67 and 63 ms | **Missed** |
| B4 | A 200 MiB file up: rate; added memory of all of Chromium's processes | 40 MB/s; 100 MB | 20 and 21 MB/s; 106 and 93 MB | **Missed** |
| | The same file down | 40 MB/s; 100 MB | 21 and 25 MB/s; 82 and 109 MB | **Missed** |
| B5 | The relay's memory per idle connection, without the kernel's | 40 KB | 11.5 KB | Met |
| | The relay's CPU per save, for one tab that pauses 20 ms between saves | 80 µs | 735, 1,065 and 972 µs | **Missed**. A busy relay is not measured. |
| B6 | Bytes that the CLI downloads for 1 MiB of a large file, packet headers included | 3 MiB | 2.0 MiB, or 3.006 MiB at the 0.4% of offsets that touch three chunks | Met, and **missed** by 0.2% at those offsets |
| | The same for a second device's `sync` after the rename of 20 MB; after an edit of 6 bytes | No contents; 3 MiB | 6.5 KB; 1.01 MiB | Met |

[The journal](browser-package.md) says where the time goes.

## Many faults at once

One run at `7eda8e0` had 60 providers and 5 ledger nodes, each on its own 4-core virtual machine, whose power could be cut so that unsynced
writes were lost. For 185 s, it had 3 million buckets, 40,000 writes/s from real devices, reads, 12,000 subscribers and about 50 migrations/s.
Each of 24 generators ran:

```sh
bucketlog-bench run --network FILE --start-file FILE --external-faults FILE --history FILE --findings FILE --duration 175s \
  --buckets 125000 --sessions 209 --session-length 9 --read-fraction 0.11 --subscribers 500 --migrations 350 --generator-threads 6
```

Two more generators wrote and deleted in contended buckets, and eight users ran `append`, `sync`, `gc` and `migrate`.

| Kind | Faults, most of them overlapping |
|---|---|
| Byzantine | One provider withholds, one drops 10% of its blobs, and one equivocates, each for about 110 s. |
| Power loss | On one provider, on all ledger nodes, and on all providers |
| Disks | A provider's and a ledger node's are emptied. Of three more providers' disks, one is restored from an old copy, one gets flipped bits, and one is full. |
| Outages | A partition of 41 s that cuts off a provider and a ledger node, a crash of 40 s, a pause of 10 s, and a clock that is an hour ahead |

| Measurement | Result |
|---|---|
| Saved writes, each read back from all three primaries | 7.7 million; none lost |
| Forks, gaps, duplicates, stale or wrong answers | None in 9.5 million operations |
| Receipts that lapsed in a bucket with a quorum | None |
| Receipts that lapsed in a bucket with two faulty primaries | 1,323. All but one were saved in the end, and the device got evidence for 1,302. |
| Operations that timed out | 4,112 writes and 669 reads. Each one's bucket had no quorum for part of that time. |
| Migrations | 7,446 completed, 1,106 were rejected or aborted, and 148 timed out. |
| Latency of saved writes | p50 23 ms and p99 7.7 s on the median generator; slowest 80 s |
| Verdicts | 1,486. The equivocating and the dropping provider were slashed, and no other got a penalty. |
| Buckets that stayed halted | **One**, which had the equivocating provider and the restored disk. The checker reports it as a violation. |

Two faulty primaries in one bucket are outside the [fault model](../docs/reference/guarantees.md#fault-model). Such a bucket saves nothing until one of them has recovered. If one
equivocates while another loses its disk, it can stay halted after both faults end. Its saved entries remain readable, and its owner must
[salvage](../docs/reference/archives.md#salvage) it.

`benchmarks/check_history.py FILE` checks the `--history` of a run independently of the load generator, and found no violation. It cannot read a collapsed log.
[The journal](promise-check.md#the-third-check) has the schedule and the limits of this check.

## Commands

Seconds, from `benchmarks/cli_commands.py`. Each is the median of three runs on an AMD EPYC virtual machine with 8 cores and AVX-512, which also runs
the 11 nodes. [files.md](#files) covers transfers of trees and large files.

| Command | Bucket of 10 files | 100,000 files of 4 KiB |
|---|--:|--:|
| `init`, `init --recover`, `read`, `head`, `prove`, `status`, `providers`, `fund` | 0.01 to 0.04 | 0.01 to 0.05 |
| `append`, `grant`; `get` or `history` of one file | 0.02 to 0.03 | 0.17 to 0.24 |
| `put` of one file | 0.04 | 0.66 |
| `ls` on a new device, which fetches only metadata | 0.02 | 0.73 |
| `rm` of one file; `gc` | 0.08; 0.05 | 1.4; 1.1 |
| `audit`; `audit --full` | 0.09; 0.04 | 0.86; 1.0 |
| `migrate` to three other providers | 0.06 | 1.4 |
| `export`; `verify` of the archive; `import` | 0.04; 0.01; 0.13 | 0.90; 0.10; 2.1 |
| `get --archive` of all files | 0.03 | 7.9 |

## Files

The figures are from release builds on otherwise idle AMD EPYC virtual machines with 8 cores and one ext4 disk, which all processes share.
[cli.md](#commands) has the other commands.

### Beside restic

Seconds, from [`benchmarks/files/compare_restic.py --tree /usr/share`](../benchmarks/files/README.md) with restic 0.18.1: the median and range of three alternating runs.

| Input | `put` | restic backup | `get` | restic restore |
|---|--:|--:|--:|--:|
| 4 KiB file | 0.05 | 0.68 | 0.05 | 0.63 |
| 46,897 files, 430 MiB | 3.3 (2.8-3.4) | 4.1 (3.8-4.2) | 2.3 (2.1-2.7) | 5.4 (5.0-6.3) |
| 4 GiB, random | 16.8 (16.7-19.9) | 14.2 (14.0-14.7) | 3.8 (3.6-4.0) | 8.4 (7.8-8.8) |

`put` syncs three copies, for which this disk alone needs 9 s, and `get` syncs its files. restic writes one copy and syncs nothing; that would add
0.1 to 1.4 s. The client uses up to 500 MiB for the tree and 290 MiB for the large file.

After a migration, with one primary dead, a profile that has only the recovery phrase restores that tree in 2.6 to 3.2 s, and a file of 4 GB in 12 to 15 s.
These three runs wrote to tmpfs on another machine. Contents, modes and times were identical.

### Many small files

Seconds for 100,000 files of 4 KiB, in two runs of `benchmarks/files/time_sync.py`.

| First `sync`, up | First `sync`, down | `sync` with no change or one | `put` with no change | `get` |
|--:|--:|--:|--:|--:|
| 5.3-5.7 | 3.5-3.6 | 1.0-1.5 | 2.2-2.4 | 3.9-4.2 |

### Slow links

From `benchmarks/links/cli_links.py`, with a queue of 200 ms. Each cell has the time against plain TLS plus two round trips, and the bytes against plain TLS,
retransmissions included. It is the worst run with CUBIC or BBR: of three each at 1 and 20 Mbit/s, and otherwise of one each.

| Link | `put`, 3 MB | `put`, 24 MB | `get`, 3 MB | `get`, 24 MB |
|---|---|---|---|---|
| 256 kbit/s, 50 ms | 1.09, 1.09 | | 1.00, 1.00 | |
| 256 kbit/s, 600 ms | 1.03, 1.06 | | 1.00, 1.01 | |
| 1 Mbit/s, 100 ms | 1.05, 1.06 | | 1.01, 1.03 | |
| 2 Mbit/s, 50 ms | 1.04, 1.06 | 1.04, 1.06 | 1.01, 1.01 | 1.00, 1.00 |
| 2 Mbit/s, 600 ms | 1.05, 1.02 | 1.01, 1.01 | 0.98, 1.01 | 1.00, 1.00 |
| 20 Mbit/s, 50 ms | 1.17, 1.02 | 1.05, 1.01 | 1.07, 1.00 | 1.09, 1.00 |
| 20 Mbit/s, 600 ms | 1.08, 1.01 | 1.14, 1.23 | 0.94, 1.01 | 1.08, 1.04 |

The 1.23 is BBR's retransmissions; with CUBIC that cell is 0.99, 1.01. Empty cells are not measured.

During an upload at 1 Mbit/s and 100 ms, a new process saves a note of 4 KiB in 0.7 s at the median. The slowest of 87 `put`s took 0.85 s. Of 381 `append`s, 7 took over 1 s, and the slowest
1.6 s. All of those `put`s and 91 of the `append`s ran on a busy machine with 32 cores.

## WebDAV

Seconds in two runs of `benchmarks/files/time_webdav.py --file-mib 200` with rclone 1.60. They are upper bounds, from a development build on a machine with 32 cores and a load average of about 100.

| Input | `put` | rclone up | `get` | rclone down |
|---|--:|--:|--:|--:|
| 200 MiB | 1.5, 2.0 | 1.5, 1.8 | 0.4, 0.5 | 0.8, 0.9 |
| 1,000 files of 4 KiB | 0.7, 0.2 | 33.4, 33.2 | 0.4, 0.3 | 11.1, 11.2 |

rclone limits its own request rate, and takes the same time for the small files with its own WebDAV server. Use `put` or `sync` for those. The server used up to 230 MB of memory.

## Autosave

`bucketlog-bench autosave` first saves 100,000 versions of 200 notes of 4 KiB. The measured devices have the owner's key, and a link of 100 Mbit/s and 100 ms.
The figures are medians of three runs on an AMD EPYC virtual machine with 8 cores and AVX-512, which also runs the nodes.

| Operation | Time | Cost |
|---|--:|---|
| An autosave, through the queue | 113 ms | 1.05 entries and 5.1 KB sent, including snapshots |
| A new device opens, edits and saves a note | 1.08 s | Up to 330 KB received |
| A new device saves a note without opening it | 0.97 s | |
| A restarted device opens, edits and saves one | 0.43 s | |
| A new device lists all versions | 7.4 s | |
| It then deletes one note with its versions | 6.0 s | 5.3 MB sent |

A new device is slower if a key without `--delete` wrote the versions since the owner's last write or `grant`, because it
[downloads each of them](../crates/bucketlog-vault-core/src/catalog/README.md#authority).

## Export and import

Medians of three runs of `bucketlog-bench reads`, on an AMD EPYC virtual machine with 8 cores and AVX-512 that also runs the nodes.
[cli.md](#commands) has the commands' times.

| Bucket | Export | Import | Ordinary appends to one bucket |
|---|--:|--:|--:|
| 100,000 blobs of 1 KiB | 259,000 entries/s | 19,300 entries/s | 27,300 entries/s |
| 4,000 blobs of 256 KiB | 276 MB/s | 235 MB/s | 265 MB/s |

An import is made of ordinary appends, one round at a time. A primary that is so overloaded that it refuses part of a round can
reorder it, which ends the import as described above. To move a live bucket, a [migration](../docs/reference/marketplace.md#migration-and-repair) is far faster.

## Migration

Each row is one run of `bucketlog-bench` on virtual machines, with no violation and no unsaved write unless it says otherwise.
The link is the plain TCP rate into the slowest destination from three sources, measured before the run while all three receive.

### One large bucket

`scenario migration --network FILE` moves a bucket under writes. Each provider had its own machine of 4 cores.

| Bucket | Options | Copy | Share of the link (required 50%, goal 85%) | Slowest write (required 500 ms, goal 50) | Peak memory of a new primary |
|---|---|--:|--:|--:|--:|
| 1.5 million entries of 138 bytes | `--scale 0.3` | 3.1 s, or 68 MB/s | **36%, not met** | 117 ms | 257 MB |
| 5 million of them | | 8.1 s, or 85 MB/s | **48%, not met** | 59 ms | 280 MB |
| 15 million of them | `--scale 3` | 27 s, or 77 MB/s | **38%, not met** | 67 ms | 275 MB |
| 11.2 GB of blobs of 4 to 256 KiB | `--blob-size 4096..262144 --scale 0.0325` | 86 s, or 130 MB/s | 68% | 212 ms | 283 MB |

The rates count only blobs, and the link was 177 to 204 MB/s. Small entries copy at 490,000 to 620,000 a second, and barely faster over a link of 600 MB/s.
[journal/copy-path.md](copy-path.md#the-index-and-the-page-cache) has the profiles and each run's build.

`benchmarks/rate_limits.py` runs all nodes on one machine, and limits each provider's link or bulk disks. A disk has 150 operations and 200 MB a second.

| Bucket | Limit | Copy | Share of the limit | Slowest write |
|---|---|--:|--:|--:|
| 3 million entries of 138 bytes | None | 84 MB/s | | 111 ms |
| 500,000 of them, with a debug build on a busy machine | Links of 200 Mbit/s | 16 MB/s | 76%, or 64% for the blobs | 280 ms |
| 2.9 GB of blobs of 4 to 256 KiB | Two disks each | 104 MB/s | 52% of one disk | **1.8 s, not met** |

After the release, each old provider's directory shrank from 10.8 GB to 43 MB.

### Many buckets

| Run | Result |
|---|---|
| 30,000 of 3 million buckets move under 40,000 writes/s: 60 providers on 30 machines of 4 cores, and 5 ledger nodes. Each of 4 generators ran `run --network FILE --buckets 750000 --rate 10000 --warm-up 100s --duration 240s --migrations 7500`. | All moved in 240 s. The other buckets' p99 was 108 to 116 ms, against 109 to 141 ms before. The median migration took 325 to 382 ms, and the slowest write to a moved bucket 529 ms. Of the buckets, 80,000 were read back. |
| `scenario repair --providers 12` on one machine of 8 cores: 50,000 buckets lose a provider at 2,500 writes/s | All had three verified copies after 141 s, of which 10 s were the repair delay. p99 was 767 ms and the slowest write took 1.6 s. |
| `scenario repair --scale 0.1 --bucket-entries 48 --blob-size 1000..4000` under `rate_limits.py --disks 2`, with a debug build on a busy machine | 5,000 buckets with 535 MB were copied in 37 s, at 89% of the disks' operations. The other buckets' p99 rose from 9 to 154 ms, which **misses** the required 1.5 times, though the workers also waited for cores. |
| `run --providers 7 --buckets 300 --rate 500 --duration 45s --migrations 900 --random-faults`, seeds 1 to 4 | 3,526 migrations finished, and the ledger refused or aborted 74. |

## Managing 3 million buckets

One run with 60 providers and 40,000 writes/s of 64 to 256 bytes. Every write to the manager's 3 million buckets was saved.

| Phase | Time | p99 of the writes |
|---|--:|---|
| Before | | 97 ms |
| 30,000 moves to cheaper providers | 96 s | 84 ms; 132 ms in the moved buckets |
| Listing and renewing all 3 million | 166 s | 81 ms |

The machines were AMD EPYC VMs: 15 of 8 cores with four providers each, five of 4 cores for the ledger, and two of 8 cores for the load. One ran the
command below, and the other the same load on 600,000 further buckets. They used shared connections and a shared signature cache, so the providers had
`admission.source_cpu_percent=0`. They also had `threads=2`.

```console
$ bucketlog-bench run --network network.json --buckets 3000000 --rate 20000 --blob-size 64..256 \
    --manager-moves 30000 --warm-up 60s --duration 800s --generator-threads 5 --read-back-limit 50000
```

The ledger had its default [rate limit per address](../crates/bucketlog-rpc/README.md), which also applies to a renewal.

## Dropped blobs

`bucketlog-bench scenario faulty-primary --behavior B --fraction 0.01` has 50,000 buckets on 6 providers, and 5,000 writes/s for 60 s. The
faulty provider is a primary of every bucket and drops 1% of its blobs. It receives 20 samples/s, so a challenge is predicted after 9 s on
average, with an exponential spread. Each row is one run on an 8-vCPU AMD EPYC VM with AVX-512, timed from the fault. Every run slashed 500
credits, and had no violation and no verdict against another provider. The scenario's network allows no late answers.

| `B` | Challenge | Verdict | Last bucket repaired |
|---|--:|--:|--:|
| `drop-blobs` | 14 s | 44 s | 205 s |
| `drop-old-blobs` | 11 s | 41 s | 208 s |
| `outsource` | 7 s | 37 s | 199 s |
| `skip-cosigning` | 9 s | 40 s | 204 s |

With `evasive`, the provider uses every [way to avoid the slash](../docs/reference/accountability.md#what-evidence-cannot-prove), with recovery periods shortened to 60 s. It kept its
stake, and was avoided after 82 s. The run verified 33 evidence files. Repairs moved 130 of its buckets, and the default rebalancing moved the
other 49,870 in 194 s and replaced no other provider. No receipt of the load lapsed.

`audit_samples_per_second` trades CPU against detection time. The [journal](first-release-figures.md#audits) has that cost and other
fractions, measured on the first release.

## Faulty primaries

`bucketlog-bench scenario faulty-primary --behavior B` has one faulty primary in each of 50,000 buckets, 6 providers, and 5,000 writes/s
for 60 s. With `withhold` and `slow`, 10,000 more buckets get one write each from a client that never retries. Each row is one run on an
8-vCPU AMD EPYC VM with AVX-512. All saved their 300,000 writes, with no verdict against another provider.

| `B` | Slowest write | Most receipts without a result, at once | Receipts without a retry | Outcome for the faulty primary |
|---|---|---|---|---|
| `withhold` | 1.4 s | 1,702 | 9,613 honored; 387 with evidence, within 40.6 s | Stopped leading after 13.3 s, and avoided |
| `slow`, by 2 s | 1.5 s | 1,196 | All 9,900 honored | Deprioritized after 13.7 s. No verdict. |
| `equivocate` | 6.8 s | 3,217 | | Whole stake slashed, and evicted |

## Disk use with deletions

Under steady writes and deletions, a provider's directory levels off below twice the live bytes. That needs deleted entries to be collapsed.
The default `dispute_retention` keeps them for 7 days, and a run that replaced its live data 82 times before any collapse
[missed the bound](#disk-use), at 2.15 and rising. Each row is one run, sampled every 250 ms, including temporary files:

```sh
bucketlog-bench run --providers 3 --ledger-nodes 1 --max-live-blobs 20 --blob-size 4096..262144 \
  --provider-setting 'dispute_retention="10s"' OPTIONS
```

| Options | Live data | Disk use per live byte, on 8 idle cores | At a load average of 100 to 150 |
|---|--:|--:|--:|
| `--buckets 100 --rate 1000` | 363 MB | 1.33 to 1.63 | 1.38 to 1.91 |
| The same, with 33 power losses in 240 s | 363 MB | 1.34 to 1.68 | 1.42 to 1.99 |
| `--buckets 500 --concurrency 64` | 1.8 GB | 1.34 to 1.63 | Not measured |

Before it levelled off, the highest figure was 1.78 on the idle machine and 2.04 on the loaded one. The loaded runs' histories had no violation and no unsaved write.
The idle runs have no valid history check.

## The store

### The store alone

`cargo bench -p bucketlog-store --bench write_path -- OPTIONS` repeats the storage calls of one replica write: load the
bucket, check for a duplicate, stage the entry, store two votes, store the checkpoint. The default is 150,000 buckets. The figures are the ranges
of three runs on a 32-vCPU EPYC VM with ext4 on virtio.

| Options | CPU per write | Of that, merging the index | Until a batch is durable |
|---|---|---|---|
| `--batch 128 --batch-interval-us 4000 --blob-bytes 970`: 32,000 writes/s, beside flushes, merges and new segments | 12.0 to 13.3 µs | 1.6 to 1.7 µs | p99 of 3.5 to 5.8 ms; at most 10.5 ms |
| `--directory /dev/shm --writes 1000000 --blob-bytes 64 --pipelined --buckets 10000` | 7.5 to 10.1 µs | 1.0 to 1.3 µs | |
| The same with `--writes 2000000 --history 500`: an index of over 10 times the cache | 9.4 to 15.5 µs | 2.9 to 4.1 µs | |

Merging runs in the background. Its cost grows with the index's number of tiers. A bucket whose state is not cached costs about 9 µs more.
Beyond its blob, a write takes about 1,720 bytes in the journal before compaction, and 240 in the index.

### A full provider

`cargo bench -p bucketlog-store --bench scale -- OPTIONS` counts the real store's I/O. Each figure is from one run with the files in memory, and is extrapolated to 45 TB in 1.5 billion entries.
[The journal](storage-scale.md) has the options and the arithmetic.

| Measurement | Measured | Extrapolated |
|---|---|---|
| Bytes written to the index, against its size | 9.9 times, with 100 million entries in 57,000 segments | 13 times |
| Space that merges take beyond the index | At most 5.05% | 1% to 2% |
| Peak resident memory | 242 MB; 690 MB with 12 bulk disks and blobs of 30 KB | At most 1.7 GB |
| Restart | 0.5 s | 2 s, without listing the footers on hard disks |
| Use of each of 12 hard disks by 2,000 writes and deletions a second, the scrub, audits and migrations | Operations and bytes, with 100,000 live blobs | 38% |

### Damage

`STORE_TEST_SEEDS=1000 cargo test -p bucketlog-store -- --nocapture repair:: lost_disks::` counts on small stores with simulated disks.

| Fault | Result | Required |
|---|---|---|
| One of 12 bulk disks fails under load. | Peers supply 0.995 bytes for each lost one, and no write is refused. | 1.2; none |
| One sector is zeroed or unreadable: 2,000 trials with footers, and 1,000 without. | The provider never stops, and copies only the entries in that sector. | The same |
| `data_directory` is lost. | 1.2% of the bulk bytes are read. Peers supply the unmoved blobs, and those of a move in the last 10 s. | 2%; only the unmoved blobs |

### Memory and restart

One provider holds 150,000 buckets, has 59 peers and takes 2,000 writes/s, which is its share of the full size. All 60 providers run on one machine.

```sh
python3 -c "import random; print('bucket,providers')
for bucket in range(150000): print(f'{bucket},0;%d;%d' % tuple(random.sample(range(1, 60), 2)))" > placement.csv
bucketlog-bench run --providers 60 --placement placement.csv --provider-setting threads=3 --ledger-nodes 1 --rate 2000 --duration 95s
```

| Measurement of `provider-0` | Result |
|---|---|
| Resident memory, sampled every 8 s for 95 s | At most 212 MB |
| Longest of three restarts after `kill` faults, until `/health` is 200 | 0.56 s |

That is one run on 32 vCPUs without AVX-512. A backlog of writes takes more memory. `MIMALLOC_ALLOW_THP=0` saves about 30 MB and costs CPU time at saturation.

### Bandwidth

`benchmarks/large_blobs.py --gigabytes N` compares three times the payload rate of 4 to 256 KiB blobs with the disk's bandwidth.

| Machine | N | Disk | Share of it |
|---|--:|--:|---|
| 8 vCPUs, with the disk limited to 500 MiB/s | 5 | 525 MB/s | 97%, 98% and 97% |
| The same without the limit | 12 | 2,448 MB/s | 50% and 39% |
| 32 vCPUs, which the host delayed in the first two runs | 12 | 1,530 MB/s | 36%, 39% and 59% |
| 32 vCPUs | 8 | 3,730 MB/s | 56% |

### Disk use

With `bucketlog-bench run --providers 3 --ledger-nodes 1 OPTIONS`:

| Options | Measurement | Result |
|---|---|---|
| `--buckets 100 --max-live-blobs 20 --blob-size 4096..262144 --rate 1000 --duration 330s` | Disk use per live byte before anything is collapsed, after the live data has been replaced 5, 20, 60 and 82 times | 1.4, 1.6, 1.95 and 2.15 |
| The same with `--provider-setting 'dispute_retention="10s"'` | [Disk use](#disk-use-with-deletions) per live byte with collapsed runs | 1.33 to 1.63 |
