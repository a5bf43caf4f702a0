# The cost of the fixes up to `1985155`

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
