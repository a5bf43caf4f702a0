# The first release under faults, overload and bulk transfers

These figures are those of the first release, on shared connections. [performance.md](../docs/performance.md) has the ones that were measured since.

All figures are from AMD EPYC virtual machines with default settings and blobs of 64 to 4,096 bytes. Their speed differs by up
to a factor of 2, and traffic between them passes through tunnels that use their cores. A figure is from one run unless it lists
several. The runs in the tables had no violation. [The documentation](../crates/bucketlog-bench/README.md) describes the options.

## Failed providers at 40,000 writes/s

Each of 60 providers has a machine with 3 cores, and each of 5 ledger nodes one with 4, set up with `benchmarks/hosts.py`. There are
3 million buckets. Two generators with 8 cores each run:

```sh
bucketlog-bench run --network network.json --first-bucket N --buckets 1500000 --rate 20000 --duration 120s --history FILE
```

The figures cover the writes that start in each period, on the buckets with exactly one failed primary, at the worse generator.
No write timed out. On the other buckets, p99 stayed below 75 ms throughout.

| Period | p50 | p99 | Slowest | Ledger decisions/s | Leader's cores |
|---|--:|--:|--:|--:|--:|
| No fault (all buckets) | 29 ms | 72 ms | 185 ms | 0 | 0.2 |
| One provider killed for 10 s, and the ledger's leader killed after 3 s | 45 ms | 535 ms | 750 ms | 2,000 | 1.5 |
| Six killed for 15 s | 63 ms | 189 ms | 379 ms | 10,000 | 2.0 |
| The 12 s after their restart | 58 ms | 331 ms | 1.2 s | 12,000, falling | 2.0 |
| Three killed for 23 s, while a ledger node with an empty disk is rebuilt in 39 s | 54 ms | 207 ms | 954 ms | 5,600 | 2.1 |
| A provider that holds a third of the written buckets is killed for 15 s | 69 ms | 137 ms | 312 ms | 13,300 | 2.3 |
| The 25 s after its restart | 70 ms | 383 ms | 891 ms | 11,000 to 6,700 | 2.2 |

With six providers down, 2.5% of the buckets lack two primaries. Their writes wait, and finish within about 3 s of the restart.

For the last two rows the load went to 450,000 further buckets, placed with `--placement`, and that provider had 8 cores. It
missed rounds in over 100,000 buckets. Under its 13,300 writes/s it gained 1,200 buckets a second, so **it needs about 90 s to catch
up**, during which the ledger decides the rounds that it cannot join. Without load it copied 6,000 buckets a second.

With 150,000 buckets and 4 cores per provider, one provider's fault of 9 s had these effects on all buckets:

| Fault | p99 | Slowest write |
|---|--:|--:|
| Killed | 119 ms | 458 ms |
| Paused | 128 ms | 481 ms |
| Stopped for 400 ms of every 500 ms | 148 ms | 469 ms |

## Other faults, on one machine

12 providers, 5 ledger nodes and the generator share 8 cores, so each provider holds a quarter of the buckets:
`run --providers 12 --buckets 100000 --rate 4000 --warm-up 2s --duration 20s --faults FILE`.

| Fault | Slowest write on its buckets |
|---|--:|
| None (all buckets) | 370 ms |
| `kill` | 443 ms, 684 ms |
| `pause` | 266 ms, 384 ms |
| `isolate` | 367 ms |
| `delay` of 150 ms; of 500 ms | 543 ms; 685 ms, 674 ms |
| `kill`, and the ledger's leader killed and the next one paused | 678 ms |

Without a fault, the ledger's history grows by 2.4 KB/s, and it decides 0.4% of the rounds. Those, and the slowest write, fall
within two seconds in which all providers pause.

`scenario handoff --server-cpus 0-17 --generator-cpus 18-29` compares bursts of 15,000 writes. In one run on a shared
32-vCPU machine, at least 12,011 were in flight at each boundary, and there was no violation. The slowest write at a
boundary took 404 ms, against 379 ms in mid-window. The median difference between pairs of bursts was 56 ms.

## Three times capacity

The providers and the ledger share 4 cores, and the generator has 4 others. Capacity is the rate of `--concurrency 3000`. A trace
then offers 0.3 times that for 60 s, with 3 times that for 10 s of them. The peak can exceed 100% because its batches are larger.

| Providers, buckets | Capacity | Saved during the peak | While the backlog drains | Unsaved writes, lapsed receipts | Memory of all providers |
|---|--:|--:|--:|--:|--:|
| 6, 20,000 | 14,200/s | 114% | 86% | 0, 0 | 1,180 MiB |
| 15, 200,000 | 11,200/s | 104% | 108% | 0, 0 | 2,577 MiB |

Both return to the offered rate by themselves. The SDK limits its retries per provider, which many separate clients cannot do; their
backoff alone has not been measured. [The documentation](../crates/bucketlog-ledger/README.md#overload) describes an overloaded ledger.

## Reads, uploads and restores

`bucketlog-bench reads` starts three providers, and runs each phase beside 200 writes/s of 256 bytes from another client to
other buckets. Everything shares 8 cores. Small blobs have 1 KiB and large ones 256 KiB.

| Phase | Rate | p50, p99 | Small writes: p50, p99 |
|---|--:|--:|--:|
| Nothing else | | | 6, 9 ms |
| One hot bucket, 4,096 writes in flight | 24,000/s | 161, 241 ms | 36, 117 ms |
| Large uploads, 32 MiB in flight | 221 MB/s | 145, 185 ms | 21, 45 ms |
| Single reads of a bucket of 100,000 entries | 600/s | 1.6, 2.9 ms | 6, 9 ms |
| 256 such readers | 9,300/s | 27, 42 ms | 15, 35 ms |
| From an append's start until a subscriber has verified it | | 4.6, 9.2 ms | 5, 10 ms |
| Range read, small blobs | 332,000/s | | 24, 54 ms |
| Range read, large blobs | 909 MB/s | | 14, 32 ms |
| Restore after a restart, small blobs | 383,000/s | | 24, 48 ms |
| Restore after a restart, 1 GB of large blobs | 1,136 MB/s | | 14, 34 ms |

Before the restores, the providers' files leave the machine's page cache, but its host may still cache them. `--scale`
multiplies the counts, and `--json` prints one object per phase.
