# The slow first seconds at full size

## Problem

At full size and 40,000 writes/s, the first seconds of load had a p99 several times that of the rest. The suspects were lazy TLS
connections, the append limiter, page faults, cold caches and the ramp of the step pacing.

All figures are single runs on idle 32-vCPU AMD EPYC virtual machines, with the system's CPU and disk counters sampled every
second beside `bucketlog-bench run --providers 60 --rate 40000 --generator-threads 6`.

| Run | First seconds: p99 in ms; disk writes in MB/s; ledger cores | Afterwards |
|---|---|---|
| 200,000 buckets | 176; 304; 0.3 | 162 to 193; 360; 0.3 |
| 1 million buckets | 393 to 424; 1,200; 3.6, for 3 s | 150 to 161; 360; 0.3 |
| 200,000 buckets, without allocator purging or without huge pages | 173 and 238 | No clear difference |

So the start itself is not slow. The five ledger nodes were still compacting the buckets that had just been created, on the
providers' disk. Creating 3 million buckets wrote about 60 GB in all.

## Options

| Option | Creating 3 million buckets | Load right afterwards |
|---|---|---|
| lsm-tree's defaults | 92 s, 60 GB | Compaction at full speed whenever it is due: p99 up to 277 ms in this run |
| Merge level 0 at 16 tables instead of 4 | 64 s, 33 GB | No compaction was due in this run |
| **The same, with 16 MiB tables, and throttled to 10 MB/s unless level 0 has 16 runs** | 67 s, 26 GB | 0.3 more cores and 60 MB/s for all five nodes; p99 174 ms in the first second |

The cost is up to 16 filter probes per point read instead of 4, and more memory: 1.3 GB against 1.0 GB for the largest node.
Letting the benchmark wait for compaction was rejected, because a ledger node's own log shares the disk in production too.

## What remains

In two of these runs the disk's flushes took 5 to 10 ms instead of 0.15 ms for 3 to 4 s, and p99 reached 500 and 1,350 ms. The
guest wrote no more than usual then.

Three later runs of the final code had a p99 of 111, 470 and 2,050 ms in their first 15 s. The worst had the slow flushes again.
All three occurrences began 67 to 71 s after the cluster's start, and none was seen with 200,000 buckets. Writeback on the host is
the suspect, and is unconfirmed. The 470 ms run had steal time. **So the throttle removes one cause of the slow start, not all.**
