# The store's share of a write

## Problem

Server CPU per write at saturation had to halve from about 280 µs. Call graphs of `89434b2` on a busy machine gave the store 24% of it:

| Cause | Share | Largest parts |
|---|--:|---|
| Votes and commits | 10.6% | Shared locks, three hash insertions, the head's cache misses, hashing the checkpoint and the MMR nodes |
| The sync thread | 7.0% | A virtio notification and a context switch for each of about four requests per sync. On an idle machine it is 3.5%. |
| Flushing the index | 2.6% | Three rows per replica |
| Loading the bucket | 2.4% | Cache misses |
| Staging the blob | 1.0% | Its one copy into the reused, aligned batch, and its CRC |
| The duplicate check | Under 0.15% | |

So the blob's copy and the duplicate check, both suspects, needed no work. Page faults were 0.3% here and 1.3% at 2,000 writes/s.

All times below are from idle 32-vCPU AMD EPYC virtual machines, with the variants alternating.

## Changes to the index

`write_path --shards 4 --buckets 100000 --writes 400000 --blob-bytes 512 --batch 64 --batch-interval-us 2000 --pipelined`, in µs of CPU per
replica write. Each row adds one change to the row above, so a change's gain is the difference between the two.

| Change | Three runs | Median |
|---|---|--:|
| None | 12.2; 10.8; 11.3 | 11.3 |
| Rows are appended, and hashed only if they are read (`99247f7`) | 11.6; 13.6; 12.2 | 12.2 |
| Keys of 20 bytes, which `lsm-tree` does not allocate (`284e675`) | 9.3; 12.2; 10.1 | 10.1 |
| Each stripe belongs to one shard (`62818f2`) | 9.4; 10.3; 10.7 | 10.3 |
| No false sharing (`b01d075`) | 10.8; 10.7; 10.4 | 10.7 |
| A reused encoding buffer (`29cac07`) | 10.1; 10.4; 9.8 | 10.1 |
| A step's heads are prefetched together (`4cc6933`) | 9.3; 10.0; 9.9 | 9.9 |
| The flush counter advances in steps (`4c1534d`) | 10.4; 10.9; 8.9 | 10.4 |

Together they gain about a tenth, and none exceeds the noise by itself. The guess from the profile had been a half. The flush thread
stayed at 1.6 µs. What remains is flat: SHA-256 has 12%, copies 8%, and nothing else over 5%.

## Fewer syncs

A disk that syncs in 0.3 ms was synced continuously, and each sync made every shard sign and send. The first experiment put a fixed interval
between the starts of two syncs. Saturation is three providers on 12 cores with 1,024 writes of 4 KiB in flight. Low load is six providers of three threads at 4,000 writes/s.

| Interval | Saturation: µs per write | Thousand writes/s | Low load: µs per write | p50 |
|---|---|---|---|--:|
| None | 269; 282; 277 | 41.4; 39.6; 39.9 | 1,579; 1,574; 1,558 | 3.9 ms |
| 2 ms | 270; 279; 247 | 40.6; 39.5; 43.7 | 1,133; 1,117; 1,119 | 6.8 ms |
| 4 ms | 257; 256; 254 | 39.7; 39.4; 39.9 | 975; 936; 965 | 10.6 ms |

A fixed interval would slow a single client, so `74e0ca6` used 100 µs for each bucket with an open round, up to 4 ms. One client kept its rate. But 16 closed-loop
clients fell from 5,100 to 3,200 writes/s. With the index's changes, saturation went from 292 to 277 µs, and from 38,000 to 37,000 writes/s (medians of six). The rule now
ignores the first 16 buckets and ends at 2 ms.

That rule against none, at `28e36d8`. The host delayed the CPUs in the first two runs, and not in the third.

| Load | µs per write: none | With the rule | Thousand writes/s: none | With the rule |
|---|---|---|---|---|
| Saturation | 289; 309; 279 | 299; 305; 268 | 36.8; 28.3; 35.0 | 34.2; 29.3; 37.3 |
| 64 closed-loop clients on idle cores | 647; 661; 556 | 579; 513; 451 | 8.7; 9.0; 14.2 | 6.9; 8.3; 9.3 |
| 16 of them | 1,146; 1,173; 1,097 | 1,158; 1,205; 1,133 | 4.8; 4.5; 5.0 | 4.8; 4.3; 5.1 |

So it is a trade: about 2 ms of latency for a fifth of the CPU time below saturation. Devices on real links hardly notice 2 ms, and the providers' cores are what
limits them. A client next to the providers loses up to a third of its rate, and `max_step_interval = "0s"` restores it. At saturation only the sync thread's own gain
exceeds the noise: 7.5, 9.1 and 5.9 µs against 10.3, 11.3 and 12.5.

The same runs without the prefetch of heads took 317, 279 and 262 µs, which shows no gain from it.

## Not kept, or not built

| Option | Result |
|---|---|
| Reserve a segment's blocks with `FALLOC_FL_KEEP_SIZE` | The sync thread took 8.8, 8.7 and 9.3 µs per write, against 8.8, 9.3 and 9.6. |
| mimalloc keeps full pages with their threads (`2fa66b3`) | 267, 265 and 270 µs against 269, 282 and 277, which is within the spread of other variants. Removed. |
| One record for the entry and the vote, so two per follower | Not built. It saves a 16-byte header and one lock, about 0.3% of the profile. Compaction keeps entries and drops votes, so it would have to split the record again. |
| No head row in each flush | Not built. Replay would have to start at the oldest unflushed head, which at 150,000 buckets breaks the 2 s of a restart. |
| Anchor leaves that omit the signatures' paths | Not built. About 1% of the profile, for a new format in every verifier. |

## Large blobs against the release

`run --providers 3 --buckets 10000 --concurrency 1024 --blob-size 4096..262144 --duration 20s` ran three times per commit, alternately, on one idle machine.
Three times the payload was 866, 901 and 895 MB/s at `678d78e`, and 677 (delayed by the host), 876 and 853 at `7eda8e0`. Both fell from about 2,800 to 450 MB/s
after 5 s, which suggests a disk limit that a probe of 2 GB misses. The release's higher share of the disk therefore came mostly from its machine.
