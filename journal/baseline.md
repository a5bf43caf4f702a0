# Baseline

The tag `baseline` is `4df6f9ca4e08da21b3b650fd31df7249edebce21`. [performance.md](../docs/performance.md) has the commands and
the current figures. The runs below used an otherwise idle 32-vCPU AMD EPYC virtual machine.

## Three providers, 4 KiB, 12 cores

Four threads per provider, pinned, alternating with the peers and the current version.

| Writes/s | p99 | Server CPU per write | Steal time |
|--:|--:|--:|--:|
| 18,900 | 103 ms | 416 µs | 6.7% |
| 23,000 | 65 ms | 339 µs | 0.0% |
| 22,900 | 64 ms | 343 µs | 0.0% |

## 60 providers

One run each of `bucketlog-bench run --providers 60 --generator-threads 6 --read-back-limit 2000`.

| | `--buckets 3000000 --rate 40000 --warm-up 5s --duration 15s` | `--buckets 200000 --rate 10000 --warm-up 2s --duration 60s` |
|---|--:|--:|
| Saved, unsaved | 600,800, 0 | 600,050, 0 |
| Violations | 0 | 0 |
| p50, p99, slowest | 1,014, 4,485, 6,604 ms | 18, 33, 60 ms |
| CPU per write: servers, generator | 540, 67 µs | 2,023, 253 µs |
| Ledger bytes/s; rounds that it decided | 17 KB/s; 0.29% | 5.6 KB/s; 0% |
| Mean provider, largest ledger node | 214, 945 MB | 114, 286 MB |
| Creating the buckets | 73 s | 3.6 s |
| Steal time | 0.3% | 0.2% |

The full-size run built a backlog in its first seconds and drained it while measuring, which makes batches larger and its CPU
per write lower. Its p99 per second was still 555 to 643 ms at the end.

## A run that failed

An earlier 60 s run, with 200,000 buckets at 5,000 writes/s, shared a 32-vCPU machine whose load average was above 100. It
saved only 3,160 writes/s, with a p99 of 34 s, and had **6 `lapsed_receipt` violations**: writes saved 30.7 to 31.6 s after their
receipts. Every write was saved in the end, and there was no other violation.
