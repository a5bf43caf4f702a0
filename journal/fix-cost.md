# The cost of the fixes

## 0.3, up to `1985155`

Three alternating runs of `d96856e` and `1985155` on one idle 32-vCPU machine. Each cell is the median and the range. No write was unsaved, and the checker
found no violation. The last two loads have three providers and one ledger node.

| Load | Measurement | `d96856e` | `1985155` |
|---|---|--:|--:|
| P1 | Server CPU per write, µs | 515 (507 to 531) | 537 (535 to 537) |
| | p50, ms | 53 (53 to 58) | 57 (49 to 57) |
| | p99, ms | 785 (91 to 1,161) | 103 (87 to 914) |
| P3 | Writes/s | 38,900 (37,800 to 42,100) | 39,100 (39,000 to 39,700) |
| `--buckets 1 --rate 30000 --generator-threads 6 --warm-up 3s --duration 6s` | p99, ms | 95 (64 to 98) | 71 (70 to 101) |
| `--buckets 1000 --concurrency 256 --blob-size 4096..262144 --warm-up 2s --duration 5s` | Writes/s | 10,500 (9,200 to 10,600) | 10,000 (9,200 to 10,100) |
| | p99, ms | 46 (46 to 54) | 54 (49 to 139) |

Only the ranges of the first row do not overlap: a write at full size takes 4% more CPU.

The next measurement did not repeat that difference.

### Against `d96856e`

Three alternating runs of `d96856e` and `ab39f2e` on one idle 32-vCPU machine. Each cell is the median and the range. No write was unsaved, and the checker
found no violation.

| Load | Measurement | `d96856e` | `ab39f2e` |
|---|---|--:|--:|
| P1 | Server CPU per write, µs | 452 (418 to 466) | 451 (445 to 468) |
| | Ledger CPU per write, µs | 14.4 (12.8 to 15.1) | 17.1 (16.9 to 17.2) |
| | p50, ms | 75 (54 to 129) | 67 (58 to 79) |
| | p99, ms | 1,329 (1,092 to 4,447) | 1,567 (1,447 to 1,969) |
| P3 | Writes/s | 39,800 (37,200 to 41,600) | 39,700 (37,900 to 39,800) |
| | p99, ms | 43 (41 to 50) | 45 (44 to 45) |

Only the ranges of the ledger's CPU time do not overlap: it is 19% higher. On this machine, both commits **missed** P1's p99 of 60 ms in every run.

## 0.4, up to `82497398`

The question was whether these changes cost time: the store's own index tables and I/O trait, disk confirmation, possession claims in audits, the split of `Bucket`,
and the SDK's new storage. They were measured together, not one by one.

Three providers and the CLI show no cost. **At full size, p99 was worse in every completed run: 3.6 and 4.8 s against 0.7 to 1.4 s over the whole 30 s.
The cluster also used 2.4 GB (8%) more disk, and the growth is in the providers' journals.** Both causes are unknown. Both releases miss the required p99 of 60 ms.

There were two measurements. The first, of `a559e591`, ended P1 early. The [second](#p1-for-the-whole-30-s), of `82497398`, ran only P1, for its whole duration.

### Method of the first measurement

Three alternating runs of `d99df104` (0.3) and `a559e591`, 0.3 first and with no untimed run, on one idle 32-vCPU AMD EPYC machine without AVX-512, which also runs the generator.
Each commit uses its own release build, including its own generator. In P3 and P1, clients share connections and a signature cache, and verify 1% of the operations without it.
One run executes these in order, each on a new cluster:

```sh
cargo build --release --locked -p bucketlog-bench -p bucketlog
bucketlog-bench run --providers 3 --ledger-nodes 1 --buckets 100000 --concurrency 1024 --blob-size 4096 \
  --warm-up 2s --duration 6s --server-cpus 0-11 --generator-cpus 12-23 --max-disk 25GB --json       # P3
bucketlog-bench run --providers 60 --buckets 3000000 --generator-threads 6 \
  --warm-up 3s --duration 30s --rate 40000 --max-disk 25GB --json                                   # P1
bucketlog-bench autosave --versions 1000 --link 1000Mbit,2ms --json    # only if the run has taken under 130 s
bucketlog cluster up && bucketlog init                                 # only if it has taken under 140 s
time bucketlog put tree; time bucketlog get tree copy; diff -rq tree copy
```

The tree has 2,000 random files of 16 KiB and 10 of 20 MiB.

### Results of the first measurement

Each cell lists every run in order. No write of P3 or P1 was unsaved, the checker found no violation, and each restored tree equalled its source.

| Load | Measurement | 0.3 | `a559e591` |
|---|---|--:|--:|
| P3 | Writes/s | 38,183; 39,458; 37,275 | 39,865; 41,537; 37,267 |
| | p50, ms | 25.6; 24.8; 26.1 | 24.6; 23.5; 26.2 |
| | p99, ms | 44.7; 43.2; 47.5 | 42.9; 40.9; 46.2 |
| | Server CPU per write, µs | 291; 278; 281 | 268; 259; 282 |
| P1, ended early | Saved writes that were scheduled after the warm-up | 561,646; 602,037; 561,804 | 480,755; 481,202; 480,947 |
| | Completed writes/s | 41,178; 39,986; 40,015 | 42,396; 42,576; 42,424 |
| | p50, ms | 62; 48; 329 | 1,019; 100; 424 |
| | p99, ms | 895; 80; 1,482 | **3,834; 2,474; 2,827** |
| | `submit_p99_ms` | 5.7; 4.2; 5.5 | 6.6; 6.0; 6.2 |
| | Server CPU per write, µs | 479; 532; 414 | 362; 427; 413 |
| | Ledger CPU per write, µs | 18.9; 19.9; 16.0 | 14.8; 17.3; 14.8 |
| | Mean resident memory of a provider, MB | 140; 131; 137 | 141; 135; 138 |
| | Disk use, GB, in the timeline's 16th row | 24.7; 24.6; 24.6, at 16 s | 25.5 at 16 s; 25.3 and 25.5 at 15.1 s |
| | p99 in that row, ms | 95; 85; 98 | 98; 102; 74 |
| CLI | `put`, s | skipped; 1.24; 1.25 | 1.19; 1.16; 1.12 |
| | `get`, s | skipped; 0.32; 0.31 | 0.32; 0.32; 0.29 |
| Autosave | Median and maximum, ms | skipped in all | 15.4 and 24.9; skipped; skipped |

### Limits of the first measurement

- `--max-disk 25GB` was a wrong guess. It ended P1 after 14 to 15 measured seconds with 0.3, and after 12 with `a559e591`, instead of 30. These are not valid P1 figures,
  and the intervals differ. Both commits missed the required p99 of 60 ms in every run.
- `a559e591` reached that limit 2 to 3 s earlier in each run, and had 0.7 to 0.9 GB more on disk after no more writes. The second measurement shows that the difference grows with the load.
- Its completion rate is 6% above the offered rate in all three runs, so about 30,000 writes of the warm-up completed after it. That suggested a stall near the start of the load, which the second measurement did not repeat.
  In its first run, the 16th row has a write that took 8.5 s. The rest of the timelines was not kept.
- 0.3 also stalls, and earlier runs had a p99 of 0.8 to 9.8 s, so three runs do not prove a regression. But the ranges do not overlap.
- The lower CPU per write in P1 is no gain: the runs with a backlog have the lowest figures in both commits, probably because their batches are larger.
- Autosave has no comparison, because the time limit skipped it in five of six runs.

### P1 for the whole 30 s

Alternating runs of `d99df104` and `82497398`, by the same method on another machine of the same kind, with 77 GiB free. The P1 command had `--max-disk 75GB --keep`,
and the data was deleted after each run. No run reached the disk limit.

**`82497398` has only two complete runs.** The time limit of the whole measurement ended its third about 4 s into the load, without a report.
Each of the five complete runs saved all 1,201,654 measured writes. None was unsaved, and the checker found no violation.

| Measurement | 0.3 | `82497398` | Ended early: 0.3 | Ended early: `a559e591` |
|---|--:|--:|--:|--:|
| Completed writes/s | 40,040; 40,054; 38,955 | 40,042; 40,059 | 41,178; 39,986; 40,015 | 42,396; 42,576; 42,424 |
| p50, ms | 88; 58; 63 | 377; 85 | 62; 48; 329 | 1,019; 100; 424 |
| p99, ms | 758; 738; 1,360 | **4,783; 3,563** | 895; 80; 1,482 | 3,834; 2,474; 2,827 |
| Maximum, ms | 2,916; 1,340; 5,155 | **10,543; 9,646** | | |
| Server CPU per write, µs | 449; 474; 450 | 429; 428 | 479; 532; 414 | 362; 427; 413 |
| Ledger CPU per write, µs | 16.8; 17.4; 16.8 | 17.3; 16.9 | 18.9; 19.9; 16.0 | 14.8; 17.3; 14.8 |
| Client retries | 3,742; 462; 9,980 | 32,567; 27,069 | | |
| Disk use after 1 s, GB | 18.7; 18.7; 18.6 | 18.7; 18.8 | | |
| Disk use at the end, GB | 30.9; 30.9; 30.7 | **33.2; 33.3** | | |
| `provider-0`: `journal/` at the end, MiB | 256; 255; 256 | **295; 293** | | |
| `provider-0`: `index/` at the end, MiB | 51; 50; 45 | 45; 45 | | |

The p99 in ms of the writes that ended in each row of the timeline. A row is about one second, and the first three are the warm-up.

```text
0.3, run 1:      190 96 107 98 82 100 105 98 95 92 94 88 96 94 97 98 92 106 417 532 636 703 655 622 715 746 618 615 654 674 734 1257 934 122
0.3, run 2:      174 79 73 80 70 94 84 80 85 76 84 87 80 83 263 482 450 533 503 572 670 614 711 958 105 101 89 91 78 84 85 88 91 66
0.3, run 3:      175 91 80 85 79 76 85 81 83 79 82 83 85 77 79 82 91 85 76 144 461 429 661 613 533 574 721 690 888 1232 1446 1560 1667 1957 4736 5155
82497398, run 1: 171 88 79 88 87 84 87 96 85 79 86 84 75 391 551 851 1042 1514 2084 2293 2697 3268 3789 4204 4827 5200 5720 6397 6267 5965 5302 106 103 88
82497398, run 2: 129 71 72 68 75 64 72 82 76 77 72 397 647 866 1198 1788 1884 2126 2570 3004 3494 3920 4490 4861 4913 4863 279 95 86 90 92 75 82 65
```

- No run stalled near the start. From the second row until the slowdown, a row's p99 was 64 to 96 ms with `82497398`, and 70 to 107 ms with 0.3.
- Every run of both commits then had one slow interval of 10 s or more. p99 passed 250 ms in rows 19, 15 and 21 with 0.3, and in rows 14 and 12 with `82497398`.
  The cluster had 23 to 26 GB on disk by then.
- In that interval, the servers' CPU use fell from 21 cores to 10 to 16 with 0.3, and to 9 to 15 with `82497398`. So the lower CPU per write is no evidence of a gain.
- 0.3 still completed close to 40,000 writes/s on average in two runs, and about 37,000 in the third. `82497398` completed about 33,000 to 34,000/s, so its backlog grew
  for 12 to 14 s, and then drained at up to 73,000/s.
- Disk use starts equal and grows by 0.45 GB/s instead of 0.38, which is about 1.8 KB more per write. `provider-0` has 38 MiB more journal, which times 60 matches the
  cluster's 2.4 GB. Its index is no larger.

A guess, not tested: the slow interval is a wait for the one disk that all 60 providers share, and the additional journal bytes make it earlier and worse. Disk throughput and
sync latency were not recorded. The next measurement should record them, and compare the journal's bytes by record type.

### The cause of the disk use

The first [fix for a lost bucket record](bugs/lost-bucket-record-empties-salvage.md) preceded a log's first update with a second copy of the bucket's info and votes, on each of three primaries. P1 spreads
1.3 million writes over 3 million empty buckets, so about four in five are a log's first. This run has the same ratio, with 11,226 writes. Its journals were then counted by record type:

```sh
bucketlog-bench run --providers 3 --ledger-nodes 1 --buckets 25000 --rate 1000 --warm-up 1s --duration 10s --keep
```

| Records of three providers | 0.3: count | bytes | `4b972656`: count | bytes |
|---|--:|--:|--:|--:|
| Entries | 33,678 | 40,044,282 | 33,678 | 40,044,282 |
| Updates with a checkpoint | 33,678 | 17,793,697 | 33,678 | 17,815,553 |
| Updates of votes | 44,904 | 16,178,880 | 44,904 | 16,182,848 |
| Updates of the info, at creation | 150,018 | 40,354,842 | 150,018 | 40,354,842 |
| **Copies of the info** | 0 | 0 | **27,258** | **16,350,196** |
| Anchors, metadata and boots | 422 | 1,117,337 | 415 | 1,117,300 |
| Commit records with their padding | 41,006 | 106,292,978 | 40,926 | 98,211,395 |

The copies are the only new records: 1.46 KB per write. P1 had 1.8 KB, which fits the longer signature paths of its votes, but was not counted there. At this low rate half of the copies' bytes only replace padding.
The copy is removed. [The next run of P1](data-plane-against-0.3.md) did not repeat the worse p99, but the data plane had changed too.

## Unreleased code against 0.4, up to `268d015d`

With 20,000 files, **`fund` and `init --recover` are slower than in 0.4 in both series, by 0.03 to 0.05 s at the median. `import` is 0.10 s slower in the second.**
None of the four loads shows a regression. A difference is claimed only where the ranges do not overlap. The changes were measured together, and the causes were not investigated.

### Method

The first series is of `75d3c4c4`, and the second of `e9066d93`. Each has three alternating runs of 0.4 (`d1672916`) and the newer commit, 0.4 first and with no untimed run,
on one idle 32-vCPU machine, which also runs the generator. The machine is virtual, and its host has other tenants. Each commit uses its own release build, including its own generator.
**P1 has 300,000 buckets here, a tenth of the full number**, so these are not full-size P1 figures. One run executes these in order:

```sh
cargo build --release -q -p bucketlog -p bucketlog-bench    # once per commit, untimed
target/release/bucketlog-bench run --providers 3 --ledger-nodes 1 --buckets 1000 --concurrency 4096 --blob-size 4096 \
  --warm-up 2s --duration 8s --server-cpus 0-11 --generator-cpus 12-23 --max-disk 25GB --json               # P3
target/release/bucketlog-bench run --providers 60 --buckets 300000 --generator-threads 6 \
  --warm-up 3s --duration 15s --rate 40000 --max-disk 40GB --json                                           # P1
target/release/bucketlog-bench run --providers 6 --buckets 1000 --rate 200 --warm-up 1s --duration 8s --json  # low
target/release/bucketlog-bench run --providers 3 --ledger-nodes 1 --buckets 1000 --concurrency 256 \
  --blob-size 4096..262144 --warm-up 1s --duration 4s --max-disk 40GB --json                                # large
python3 benchmarks/cli_commands.py --files 20000
```

Each cell below lists every run in order. In both series, no write was unsaved, and the checker found no violation. Bold marks ranges that do not overlap.

### First series: `75d3c4c4`

0.4's first run lost 78 s of CPU time to its host.

| Load | Measurement | 0.4 | `75d3c4c4` |
|---|---|--:|--:|
| P3 | Writes/s | 53,179; 78,108; 60,872 | 55,346; 62,479; 62,974 |
| | p50, ms | 56.3; 50.9; 55.3 | 56.7; 55.0; 51.8 |
| | p99, ms | 372.5; 87.6; 174.9 | 305.2; 169.3; 177.9 |
| | Server CPU per write, µs | 139.9; 133.5; 135.2 | 136.5; 138.5; 127.1 |
| P1 | Writes/s | 38,681; 40,050; 40,049 | 40,053; 40,043; 40,040 |
| | p50, ms | 65.0; 27.8; 31.6 | 27.1; 30.3; 30.6 |
| | p99, ms | 1,522.2; 49.0; 57.8 | 44.2; 54.4; 52.2 |
| | Server CPU per write, µs | 420.4; 471.4; 482.1 | 444.2; 458.3; 460.7 |
| low | Writes/s | 204; 204; 204 | 204; 204; 204 |
| | p50, ms | 3.3; 2.5; 2.9 | 2.3; 2.8; 2.8 |
| | p99, ms | 5.4; 4.1; 4.9 | 3.8; 4.3; 4.3 |
| | Server CPU per write, µs | 2,898; 2,363; 2,627 | 2,302; 2,787; 2,720 |
| large | Writes/s | 7,351; 9,349; 9,086 | 9,231; 8,849; 9,360 |
| | p50, ms | 24.2; 21.3; 22.6 | 20.7; 23.8; 22.9 |
| | p99, ms | 124.5; 126.0; 122.2 | 129.2; 125.4; 118.3 |
| | Server CPU per write, µs | 1,034; 972; 1,046 | 990; 1,018; 996 |
| 20,000 files | `fund`, s | 0.08; 0.07; 0.08 | **0.10; 0.11; 0.12** |
| | `init --recover`, s | 0.10; 0.10; 0.10 | **0.13; 0.13; 0.14** |

All ranges of the four loads overlap.

### Second series: `e9066d93`

The host took much more CPU time from two runs of `e9066d93` than from any run of 0.4, as the first row shows. A run took 98 to 108 s.

| Load | Measurement | 0.4 | `e9066d93` |
|---|---|--:|--:|
| Whole run | CPU time lost to the host, s | 6; 37; 36 | 425; 165; 2 |
| P3 | Writes/s | 64,981; 57,971; 80,035 | 48,087; 60,247; 61,951 |
| | p50, ms | 48.9; 66.7; 49.6 | 81.2; 58.1; 52.4 |
| | p99, ms | 170.8; 168.0; 88.5 | 152.8; 172.1; 173.2 |
| | Server CPU per write, µs | 118.8; 143.9; 119.4 | 152.1; 133.5; 120.5 |
| P1 | Writes/s | 40,058; 40,046; 40,011 | 39,707; 40,361; 40,044 |
| | p50, ms | 28.9; 25.9; 39.7 | 312.0; 98.5; 28.2 |
| | p99, ms | 52.7; 46.3; 103.3 | 1,533.4; 232.6; 45.2 |
| | Server CPU per write, µs | 470.0; 447.6; 450.5 | 384.1; 407.1; 465.7 |
| low | Writes/s | 204; 204; 204 | 204; 204; 204 |
| | p50, ms | 2.6; 2.2; 3.2 | 3.8; 3.0; 2.7 |
| | p99, ms | 4.5; 3.4; 5.1 | 12.1; 4.8; 4.4 |
| | Server CPU per write, µs | 2,389; 2,075; 2,879 | 3,530; 3,069; 2,738 |
| large | Writes/s | 9,061; 8,916; 9,167 | 7,161; 8,646; 9,308 |
| | p50, ms | 22.2; 21.7; 22.3 | 33.6; 27.8; 21.7 |
| | p99, ms | 130.1; 120.2; 127.7 | **69.8; 53.5; 117.8** |
| | Server CPU per write, µs | 1,016; 920; 944 | 1,189; 1,101; 981 |
| 20,000 files | `fund`, s | 0.08; 0.07; 0.06 | **0.10; 0.14; 0.11** |
| | `init --recover`, s | 0.11; 0.10; 0.09 | **0.16; 0.15; 0.13** |
| | `import`, s | 0.65; 0.68; 0.61 | **0.78; 0.75; 0.71** |

- The ranges of the other 24 commands with 20,000 files, and of all 27 with 10 files, overlap or share an endpoint. The script's first row, `init`, was not kept.
- The three commands are also slower in the third run of `e9066d93`, which lost only 2 s to the host.
- Of the four loads, only the ranges of large's p99 do not overlap, and `e9066d93` is lower. That is weak evidence of a gain: the two low values come from the runs that lost
  the most CPU time and saved the fewest writes, the third is 2.4 ms below 0.4's range, and the first series has no such difference.
- P1 missed the required p99 of 60 ms in one run of 0.4 and in two of `e9066d93`. Those two are the runs that lost 425 and 165 s, and 0.4's run that lost 78 s in the first series missed it too.
  So the host is the probable cause, but this series has only one undisturbed run of `e9066d93`, and could hide a regression in any load.

### Third series: `268d015d`

This series repeats only P3 and P1, four times each, because of that doubt. No run lost over 11 s to the host. All ranges overlap.

| Load | Measurement | 0.4 | `268d015d` |
|---|---|--:|--:|
| P3 | Writes/s | 80,375; 62,901; 63,274; 63,283 | 81,693; 62,491; 62,865; 63,433 |
| | p50, ms | 49.6; 51.6; 49.8; 50.1 | 48.1; 49.7; 52.2; 51.9 |
| | p99, ms | 83.9; 183.5; 177.6; 172.5 | 104.5; 173.4; 174.0; 170.9 |
| | Server CPU per write, µs | 130.0; 125.1; 120.5; 117.9 | 127.1; 121.6; 124.6; 126.1 |
| P1 | p50, ms | 28.6; 26.1; 32.2; 26.9 | 28.2; 26.0; 25.1; 27.1 |
| | p99, ms | 48.5; 42.5; 60.7; 50.7 | 46.4; 42.0; 40.3; 43.4 |
| | Server CPU per write, µs | 466.8; 462.7; 457.4; 462.3 | 465.4; 460.4; 453.6; 464.7 |
