# The provider's index

## Problem

Nearly every write reaches an idle bucket, so it loads the bucket, checks for a duplicate and adds rows. The budget for
all storage work is 15 µs of CPU per write. The index must also never be durable ahead of the journal: after a power
loss it would point at records that are gone, or at other records that reuse their positions.

## fjall or its engine

The plan was fjall. Its write-ahead log can reach the disk whenever the kernel chooses, so rows would have to be held
back until their records are durable, and then be written twice. An earlier measurement on this VM, 180,000 inserts/s, gives
17 µs for a write's three rows. It was rejected on those grounds, without a prototype.

Up to release 0.3 the store used `lsm-tree`, fjall's engine, directly; it now has [its own tables](index-tables.md). Rows collect in hash maps; a thread waits for the journal, sorts
them and ingests them as one atomic run. That costs about 2 µs per write.

Reading its source showed that `lsm-tree` 3.1.14 does not verify its manifest's checksum, so the store does. One flipped
bit in each of the 4,943 bytes of a small index then gave no wrong answer and no crash.

## Steps

CPU per write for `--writes 400000 --pipelined` (150,000 buckets). The variants ran at the same time, twice, at a load
average above 110.

| Variant | µs |
|---|---|
| Every lookup in the tree, 400-byte bucket rows (`ddce0b4`) | 26.6; 25.3 |
| Compact bucket rows and an entry filter in them, with a cache too small for the buckets (16 MB) | 23.6; 23.4 |
| The same with a cache that holds them (64 MiB, `4b5b728`) | 11.6; 14.7 |
| The same with 8 MB memtables in place of 16 MiB | 15.6; 14.9 |
| 32 locks in place of one (`62758de`) | 13.9; 14.3 |

The first profile had filter probes, block index decoding and the block cache at the top: a lookup visits up to eight
runs. Compact rows and the filter were not measured separately from each other.

The filter has 256 bits, so it helps only buckets of up to a few hundred entries, which is what benchmarks create. To
see the cost without it: 1,000 buckets of 1,000 entries cost 13.8 µs per write at load average 20 and 16.8 µs at 124.
One bucket of 10 million entries, 1,000 per round, costs 14 µs per entry, 4.4 of them in compaction, and an inclusion
proof in it takes 237 µs. Many deep buckets with a cold cache have not been measured.

## Locks

The first version had one lock over all memtables, on the guess that it was held for about 1 µs. The profile of four
shards was dominated by context switches, and they were slower than one.
For `--shards 4 --buckets 100000
--writes 400000 --pipelined`, alternating runs:

| Variant | Writes/s | µs per write |
|---|---|---|
| One lock | 70,300; 63,500 | 30.9; 35.7 |
| 32 stripes by bucket | 115,000; 106,500 | 24.8; 22.1 |

An earlier pair of runs, during a burst of other load, showed no gain: 102,600 and 102,800 writes/s at 17.9 and 15.6 µs
with one lock, against 90,800 and 81,300 at 15.4 and 15.2 µs. Repeat this on an idle machine. All shards still share the
lock on the journal's end, four times per write.

## Memory and startup

The benchmark's peak resident memory is 195 MB with mimalloc's defaults, and 135 MB with `MIMALLOC_ALLOW_THP=0
MIMALLOC_PURGE_DELAY=0`, which cost 2 µs per write in the same run (`--writes 400000`). The cache is up to 64 MiB of
that, and two memtables most of the rest.

Replay first looked up every update's bucket in the tree, and rebuilt the index of a million writes in 32 s. Sharing the
cache with it gave 19 s.

## Long histories

The entry filter above was a gain only for the shallow buckets of benchmarks. At 40,000 writes/s over 3 million buckets, a
bucket gets 1,150 entries a day. With `--buckets 10000 --history 500`, whose index is ten times the cache, a write cost
46.7 µs against 9.7 µs for empty buckets. Of that, 21 µs was compaction, partly left over from writing the history, and about
15 µs was the duplicate lookup, which probed a filter in every run.

Write IDs now start with the writer's time, and a bucket's row keeps the highest. An entry with a later time is new without
a lookup. Any other ID is still valid and gets the lookup, so a wrong clock costs only speed. The filter is gone.

All runs below used tmpfs, because the disk was full of other jobs' files, so they include about 1 µs of copying and no real
sync. The load average was 50 to 100. The rows of one table ran at the same time, once. Each wrote a million entries.

| Options | µs per write | In compaction |
|---|---|---|
| `--buckets 10000` | 9.9 | 0.8 |
| `--buckets 10000 --history 500` | 16.9 | 6.2 |
| The same with `--untimed`, which looks up every ID | 31.7 | 7.6 |

The time first took 9 bytes, so one random ID in 2^20 looked like a time far in the future. A history of 10 million random
IDs contained several, which switched the shortcut off: 20 µs per write against 9. With 11 bytes it is one in 2^36.

| Options, with the 11-byte time | µs per write | In compaction |
|---|---|---|
| `--buckets 1` | 9.1 | 1.6 |
| `--buckets 1 --history 10000000` | 9.1 | 2.2 |
| The same with `--untimed` | 32.5 | 11.9 |

The untimed run adds the same rows but lasts 18 s and not 4 s. Its higher compaction cost suggests that the timed run ended
with compaction still due, so the steady cost with 10 million entries may be up to 10 µs higher than shown.

Two options were rejected without a prototype. Tiered compaction would rewrite less, but its largest merge blocks the one
compaction thread for minutes. Omitting the entry ID rows of entries that arrive in order would save a third of the rows,
but retries and journal compaction would need a binary search of the log.

### Compaction settings

`--history 32 --writes 1500000`, with 150,000 buckets:

| Runs merged at once | Table size | Level ratio | Memtable | µs per write in compaction |
|---|---|---|---|---|
| 6 (before) | 32 MiB | 10 | 16 MiB | 9.6; 8.0 with huge pages |
| 6 | 32 MiB | 10 | 8 MiB | 10.7 |
| 12 | 16 MiB | 10 | 8 MiB | 8.0 |
| 12 | 16 MiB | 5 | 8 MiB | 9.7 |
| 16 | 8 MiB | 10 | 8 MiB | 9.4 |
| **16** | **16 MiB** | **10** | **12 MiB** | **5.5** |

More runs make a lookup slower, which the write path now rarely needs.

### Everything together

With 150,000 empty buckets, the write IDs, these settings, variable-length integers in the bucket's row and SipHash in place
of keyed BLAKE3 took a write from 14.3 to 10.9 µs, and the peak memory from 257 to 174 MB. Compaction accounts for 2.0 µs of
that. The integers and the hash were not measured by themselves; BLAKE3 had been 5% of the profile.

### Huge pages

With 150,000 buckets and 2,000 writes/s on each of 3 providers, a provider had 198 MB resident, and 151 MB with
`MIMALLOC_ALLOW_THP=0`. Server CPU per write was 427 and 430 µs. But the store alone took 25.1 µs per write without huge pages
against 21.9 with them, so they stay on.

## Bursts of writeback

`lsm-tree` writes a table of about 6 MB to the page cache and syncs it at once. With 60 providers on one disk, that happened
five times a second, and every journal sync waited behind it. The store now syncs the unfinished table in steps, from its own
loop in a flush and from a compaction filter in a merge.

`--stores 60 --buckets 30000 --writes 48000 --batch 24 --batch-interval-us 12000 --blob-bytes 970` is the disk load of 40,000
writes/s. Single runs on an idle 8-vCPU VM; the p50 of a batch was 1.4 to 1.5 ms in all.

| Variant | p99 | p99.9 | Slowest |
|---|---|---|---|
| Before (`931aa63`) | 9.6 ms | 27.8 ms | 74 ms |
| Tiers and the table list below, without steps | 9.2 ms | 24.4 ms | 85 ms |
| Steps of 1 MB | 5.4 ms | 17.6 ms | 66 ms |
| **Steps of 256 KiB** | 4.1 ms | 10.8 ms | 43 ms |

`lsm-tree` also holds the lock on its list of tables during the five syncs that replace its manifest, so a shard that missed
the cache waited for them. Point lookups now use a copy of the list. That was found by reading, and the run above, whose
buckets are all cached, does not measure it. Range scans still take the lock; on the write path only a deletion makes one.

## Tiers

Tiered compaction had been rejected because its largest merge blocks the compaction thread. A second thread for the later
tiers removes that objection. The crate's strategy trait cannot be implemented from outside, so the tiers are built from its
`PullDown` and `MoveDown` strategies, and its version is pinned.

`--directory /dev/shm --writes 3000000 --blob-bytes 64 --pipelined OPTIONS`, both versions at the same time on an idle 8-vCPU VM.
The runs are three times as long as those above, so they include more of the compaction that they cause. The figures are µs
per write, and leave out the sync thread, whose 2 to 6 µs are tmpfs allocating pages.

| Options | Leveled: all; compaction | Tiered: all; compaction | Slowest batch: leveled; tiered |
|---|---|---|---|
| `--buckets 10000` | 14.5; 4.6 | 11.5; 1.8 | 156; 149 ms |
| `--buckets 10000 --history 500` | 17.1; 7.7 | 14.9; 5.6 | 1,100; 138 ms |
| `--buckets 1` | 12.1; 4.6 | 9.7; 2.3 | 99; 78 ms |
| `--buckets 1 --history 10000000` | 16.2; 7.9 | 13.2; 4.6 | 1,600; 134 ms |
| 150,000 buckets | 14.0; 4.1 | 12.6; 2.3 | 72; 153 ms |
| The same with `--cache-bytes 8000000`, so that most buckets are not cached | 24.8; 4.4 | 21.3; 2.8 | 33; 15 ms |

The shard's own share is about 7 µs with and without history. A merge costs about 2 µs per write in each tier, so the
background cost still grows, by that much for each factor of 8 in the entry count. An uncached bucket costs 9 µs more.

Leveled compaction never merged the tombstones of a released log on an idle store: 770 MB stayed after 5 million entries. The
whole tree is now merged when an eighth of its rows are obsolete.

## The snapshot row

A recovering provider at full size spent 58% of its CPU on 10 anchor proofs per second. The snapshot row, 1.6 MB with many
pending votes, was the last key, so the scan for an anchor loaded it from every run, and it was too large for the cache. It is
now the first key. With 12 runs and a row of that size, a proof takes 9 µs instead of 8.1 ms.

## Four changes, one gain

`write_path --directory /dev/shm --blob-bytes 64 --pipelined` on an idle 32-core EPYC. Each row includes those above it. Median and range of three runs.

| Change | µs per write: 1 shard, 150,000 buckets | Thousand writes/s: 8 shards, 10,000 buckets | Thousand copied entries/s |
|---|---|---|---|
| None (0245691) | 9.2 (9.1 to 11.2) | 165 (122 to 187) | 881 (840 to 899) |
| Cheaper key hashing and sorting | 9.4 (8.7 to 9.7) | 175 (151 to 182) | 937 (936 to 947) |
| Bucket heads in a table | 8.7 (8.4 to 9.9) | 159 (148 to 170) | 895 (851 to 962) |
| Records encoded outside the locks | 9.1 (8.6 to 9.3) | 264 (244 to 333) | 966 (920 to 970) |
| Recent batches in memory (107dbdd) | 8.8 (8.7 to 9.7) | 312 (198 to 314) | 904 (890 to 982) |

For writes, only encoding outside the locks exceeds the noise. [Later changes](store-cost.md) have their own entry.
