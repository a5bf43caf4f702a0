# Writing the journal

## Problem

Every vote waits for a sync. Sixty providers share one disk in the main benchmark, so small syncs must be cheap. With
real blob sizes, one provider must reach most of the disk's bandwidth.

## Options

`write_path` benchmark, two alternating runs each, 32-vCPU VM, ext4 on virtio (write-back cache, no FUA), load average
39 to 51 from other jobs. `--buffered` and `--zero-fill-bytes 0` select the variants.

Small batches: `--buckets 200 --blob-bytes 2048`, with `--stores 60 --batch 4` or with one store and `--batch 1`.

| Variant | 60 stores: syncs/s | p50 | Sync thread's CPU per sync | 1 store: p50 |
|---|---|---|---|---|
| Buffered, growing file | 12,400; 13,400 | 4.8; 4.5 ms | 210; 220 µs | 466; 442 µs |
| Direct, growing file | 12,500; 11,900 | 4.7; 4.8 ms | 195; 186 µs | 469; 419 µs |
| Buffered, zero fill | 15,300; 16,400 | 3.4; 3.2 ms | 190; 166 µs | 269; 290 µs |
| **Direct, zero fill** | 17,800; 18,100 | 3.1; 2.9 ms | 142; 138 µs | 287; 296 µs |

Large batches: one store, 2.1 GB of 128 KiB blobs, pipelined.

| Variant | Blob MB/s | CPU per blob |
|---|---|---|
| Buffered | 373; 267 | 347; 485 µs |
| **Direct** | 2,608; 3,566 | 32; 27 µs |

A later direct run at load average 125 gave 1,534 MB/s. `dd bs=8M oflag=direct conv=fdatasync` gave 1,100 and 572 MB/s
between the first runs. The store cannot be faster than the disk, so that `dd` is not the roofline, and a host cache
probably absorbs runs this short. The share of the disk's sustained bandwidth has not been measured.

## Decision

Direct I/O always, and zero fill while the mean batch is at most 32 KiB. Each helps a different case: direct I/O alone
gains nothing for small syncs and 7 to 13 times for large ones; zero fill alone gains 23% for small syncs. Zero fill
doubles the bytes written, so it is off for large batches. The 32 KiB threshold is a guess that was not swept. The fill
starts at 64 KiB and doubles up to 1 MiB, so an idle provider reserves almost nothing.

Batches are padded to 4 KiB and never rewrite a durable block. That wastes 2 KiB per sync on average, but a torn write
cannot harm an earlier batch.

## Costs

- The journal is not in the page cache, so reading a recent entry or checkpoint signature goes to the disk. That is why
  the index row of a bucket is self-contained.
- Entries of one bucket are scattered. Reading them one by one, with a point lookup each, gave 15,500 entries/s
  (`--buckets 300 --writes 300000`). One index scan plus `POSIX_FADV_WILLNEED` for all locations gave 90,200. The two
  changes were not measured separately.
- A sync costs about 140 µs of CPU on this VM, ten times the rest of a write. At 16 writes per sync, 60 stores spend 12
  of 31 µs per write in the sync thread; at 256, one store spends 1. The number of writes per sync is therefore the
  largest remaining lever, and it belongs to the caller, which decides when to request a sync.

## Large blobs through the whole system

`benchmarks/large_blobs.py` measures the disk with direct, synced 8 MiB writes, and then 6 providers with 1,024 writes of 4
to 256 KiB in flight. On a machine that other jobs kept at a load average of 80 to 90, the disk took 1,221 MB/s. The
providers wrote 299 MB/s in that run, under `perf`, and 1,216 MB/s in a run a minute later, using 5.5 cores. A run on tmpfs
in between gave 879 MB/s, so these figures show the other jobs' load and not a limit of the system.

A write of 60 KB cost 790 µs of server CPU at the highest rate. The top of the profile was the kernel zeroing new pages
(15%), copying (6%) and BLAKE3 (4%). `MIMALLOC_PURGE_DELAY=-1` and `MIMALLOC_ALLOW_THP=0` gave 2,421 and 2,929 µs at 2,500
writes/s, against 2,845 and 2,206 µs for two runs of the defaults, which shows no gain.

## What a sync costs, and what does not help

At full size the p99 on tmpfs was half of that on the disk. A C program isolated the sync: 60 threads on an idle 8-vCPU VM,
each writing 5.6 MB/s to its own file with direct I/O, for 3 s per variant. The file system is ext4 **without a journal**, so
the guess that the index's files cause journal commits was wrong. The disk has one queue and no FUA.

| Variant, a sync every 4 ms | Syncs/s | Mean | p99 | CPU per sync |
|---|---|---|---|---|
| **Zero fill of 1 MiB, as in the store** | 14,400 | 1.8 ms | 5.1 ms | 121 µs |
| Zero fill of 256 KiB; of 4 MiB | 13,500; 12,900 | 2.7; 2.2 ms | 8.1; 11.5 ms | 134; 117 µs |
| Growing file | 12,200 | 4.1 ms | 9.4 ms | 158 µs |
| `fallocate` | 9,800 | 5.3 ms | 17.3 ms | 174 µs |
| Zeroed beforehand; the same with `O_DSYNC` | 14,000; 14,400 | 1.7; 1.3 ms | 6.7; 4.4 ms | 135; 125 µs |
| A recycled file of 2 MiB; the same with 512-byte blocks | 14,500; 14,600 | 1.0; 1.4 ms | 3.0; 3.2 ms | 115; 115 µs |

Repeats differed by up to a third. A recycled file is the fastest, but a store that keeps its data has none to recycle. A
recycled log in front of the journal would write everything twice, as zero fill does, so it was not built.

| Sync interval | Zero fill: mean; p99 | Growing file: mean; p99 |
|---|---|---|
| 3 ms | 2.8 to 3.6; 8.0 to 9.5 ms | Not run |
| 7 ms, batches of 39 KB | 1.3 to 1.6; 6.2 to 6.8 ms | 1.4 to 1.6; 3.3 to 3.9 ms |
| 12 ms | 1.1 to 2.1; 5.4 to 10.4 ms | 1.2 to 1.4; 2.9 to 4.3 ms |

So the threshold of 32 KiB is about right. The disk saturates near 19,000 syncs/s, and 30% fewer bytes gained at most 0.9 ms
there. With 16 busy threads beside the writers, `O_DSYNC`, a 100 µs scheduler slice and a nice value of -10 were all within
the noise.

`/proc/diskstats` showed a third request in half of the syncs: without a journal, ext4 writes the inode for its new
modification time even in `fdatasync`. Syncing a second, unchanged file in its place only flushes the disk's cache, and gave
1.7 to 1.8 ms against 2.8 to 3.6 ms at 3 ms intervals. It was rejected, because no file system promises that this makes the
first file durable.

The part of the tail that the store could remove came from [the index's files](store-index.md#bursts-of-writeback).

## The disk probe

The first probe synced each 8 MiB chunk and wrote from small pages, and the cluster beat it by 21% in a run of 4 s. It now
preallocates, syncs once, and takes the fastest of six patterns. On an idle 8-vCPU VM with `--gigabytes 16`, those gave 1,166 to
2,335 MB/s over 2 GB, but the fastest gave only 1,414 to 1,533 MB/s over 16 GB. So the host's cache absorbs short runs, and
probe and cluster must write the same amount. In three rounds of 11 to 13 s the cluster saved 1,211 to 1,356 MB/s, which is 79% to
88% of the best sustained probe and 52% to 58% of the best burst.

## The share on version 2

At `28e36d8` on 32 vCPUs, three runs of 12 GB saved 548, 597 and 908 MB/s, beside probes of 1,530, 1,038 and 1,389 MB/s. Each run had seconds near 2,300 writes/s
with under 3 cores busy. The cause was not found. The host's writeback is a guess, since the probe syncs only once.

On 8 vCPUs, `f7a7ead` saved 1,232 and 943 MB/s and `89434b2` 1,119 MB/s, beside a probe of 2,448 MB/s. The store had about 15% of a profile of that load. With that disk limited
to 500 MiB/s, so that nothing else limits the rate, payload was 97% of its bandwidth.
