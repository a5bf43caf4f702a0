# The index's own tables

## Problem

All of the store's I/O had to go [behind one trait](store-simulation.md), and `lsm-tree` 3.1.14 calls `std::fs` with paths. It also deletes files when it opens a tree, which a
[read-only start](store-startup.md) must not, and [cannot reopen a level of 256 runs](bugs/clean-restart-discards-index.md). The next step is an index with many partitions.

## Options

Only the last was built. The line counts are of each crate's `src/`.

| Option | Evidence |
|---|---|
| A trait for the whole index, with a map in the simulation | No crash test would reach a flush, a merge or a manifest. Two of the seeded defects that the tests now catch are there. |
| Replace libc's functions in the test executable | It is global to the process, and cannot give the protocol simulator several machines. |
| Copy `lsm-tree`, and change its I/O | 30,000 lines to maintain, of which the store used ingestion, merges, point reads and scans. |
| `coordinode-lsm-tree` 7.4, a fork with a file system trait | 340,000 lines, and 89 functions in that trait's module. It has another format too, and refuses the files of its own version 5. |
| Own tables | Chosen. About 900 lines. |

The wrapper had already replaced much of the library: its memtable, its compaction strategy, its point lookup, its manifest check and the pacing of its syncs. For that it used two hidden modules, a compaction filter as a callback,
and a thread that guessed the names of unfinished files. All of that is gone.

The store needs no sequence numbers, snapshots or variable keys. A key is 20 bytes, and a run's position in the list says which row is newer. A tree is one directory with one manifest, so a partition can be one more tree; only the block cache and the open files would have to be shared.

## Earlier indexes

A rebuild at the upgrade would be the least code. But it reads the journal twice while nothing is served, and the ledger moves a provider's buckets after 30 minutes. So the first start copies the old tree's rows into one run, through `lsm-tree`'s public
interface. With 30 KB blobs that reads 0.4% of the journal's size. This is the only I/O outside the trait.

`store_of_release_3_opens_whole` opens a store that 0.3 wrote: three disks, compacted segments, packs, runs, deleted logs, a repair, open votes and an index of five tables. It compares a hash of every answer with 0.3's own, with the index converted, deleted and damaged.

## Speed

`cargo bench -p bucketlog-store --bench write_path`, three alternating runs of 0.3 and of `37ffcb25` on an otherwise idle 32-core EPYC VM. Each cell is the median and the range.

| Options and measurement | 0.3 | Own tables |
|---|---|---|
| **A:** `--directory /dev/shm --writes 1000000 --blob-bytes 64 --pipelined --buckets 10000 --history 500 --untimed --rebuild` | | |
| Thousand writes/s | 60 (54 to 60) | 84 (73 to 89) |
| CPU per write, µs | 20.5 (20.4 to 28.9) | 14.0 (13.4 to 16.1) |
| Of that, flushes and merges | 2.8 (2.7 to 3.9) | 1.2 (1.1 to 1.2) |
| Inclusion proof, µs | 105 (103 to 140) | 71 (65 to 91) |
| Rebuild of 2.8 GB, s | 19.7 (18.6 to 20.2) | 12.5 (12.3 to 13.5) |
| **B:** `--directory /dev/shm --writes 1000000 --blob-bytes 64 --pipelined`, with 150,000 buckets | | |
| Thousand writes/s | 196 (181 to 200) | 181 (163 to 192) |
| CPU per write, µs | 8.9 (8.6 to 9.6) | 7.9 (7.7 to 8.5) |
| **C:** `--writes 300000 --batch 128 --batch-interval-us 4000 --blob-bytes 970`, on ext4 | | |
| Batch latency p99, ms | 4.6 (3.8 to 5.0) | 4.4 (4.2 to 5.2) |
| CPU per write, µs | 10.0 (9.9 to 10.9) | 10.8 (10.1 to 12.0) |

The index is faster wherever it matters. B's rate and C's CPU were worse, and in both many writes are a bucket's first. That commit wrote the [second copy of the info](bugs/lost-bucket-record-empties-salvage.md)
as a full update with two index rows. It is now only appended to the journal.

Five further runs of each, with that change (`5df76813`):

| Measurement | 0.3 | Own tables |
|---|---|---|
| B: thousand writes/s | 174 (167 to 187) | 179 (165 to 198) |
| B: CPU per write, µs | 9.9 (9.2 to 11.8) | 8.1 (7.3 to 8.6) |
| C: CPU per write, µs | 10.8 (9.5 to 10.9) | 10.3 (9.6 to 11.0) |
| C: batch latency p99, ms | 3.9 (3.1 to 4.7) | 4.3 (3.7 to 5.9) |
| C: batch latency p99.9, ms | 6.5 (5.6 to 8.1) | 8.7 (7.5 to 11.8) |

The rate is level again. C's tail is about 2 ms longer. The likely cause is that a table is synced after each MiB, where 0.3 synced after 256 KiB on a second thread. A smaller step was not tried; without that thread it would slow merges on a busy disk.
