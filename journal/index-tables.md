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
