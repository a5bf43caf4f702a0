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
