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

[The later measurement](../docs/performance.md#against-d96856e) did not repeat that difference.

## 0.4, up to `a559e591`

The question was whether these changes cost time: the store's own index tables and I/O trait, disk confirmation, possession claims in audits, the split of `Bucket`,
and the SDK's new storage. They were measured together, not one by one.

Three providers and the CLI show no cost. **At full size, p99 was worse in every run, and the cluster used more disk.** The cause is unknown.

### Method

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

### Results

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

### Limits of this measurement

- `--max-disk 25GB` was a wrong guess. It ended P1 after 14 to 15 measured seconds with 0.3, and after 12 with `a559e591`, instead of 30. These are not valid P1 figures,
  and the intervals differ. Both commits missed the required p99 of 60 ms in every run.
- `a559e591` reached that limit 2 to 3 s earlier in each run, and had 0.7 to 0.9 GB more on disk after no more writes. The runs do not show whether that is a fixed amount per provider or grows.
- Its completion rate is 6% above the offered rate in all three runs, so about 30,000 writes of the warm-up completed after it. That suggests a stall near the start of the load.
  In its first run, the 16th row has a write that took 8.5 s. The rest of the timelines was not kept.
- 0.3 also stalls, and earlier runs had a p99 of 0.8 to 9.8 s, so three runs do not prove a regression. But the ranges do not overlap.
- The lower CPU per write in P1 is no gain: the runs with a backlog have the lowest figures in both commits, probably because their batches are larger.
- Autosave has no comparison, because the time limit skipped it in five of six runs.

The next measurement should run P1 for the whole 30 s with a higher disk limit, keep the timeline, and list the sizes of a provider's files before and after the load.
