# Moving only blobs to bulk disks

## Problem

[store-layout.md](store-layout.md) chose one fast disk and several bulk disks. It left open what moves, how a move survives a crash, and how compaction learns what is dead.

## What moves

| Option | Fast disk at 45 TB | Outcome |
|---|---|---|
| Entries, updates, packs and runs | 320 GB | Rejected by reading the code. A collapse reads an old checkpoint and old packs on the shard's thread, so saves would wait for hard disks. A lost disk would lose hashes and checkpoints, and replay would have to merge footers with the journal. |
| Entry records | 1.5 TB | Rejected. Packing needs each deleted entry's header, which would be up to one seek per deletion. |
| **Live blobs, while the journal keeps their headers** | 2 TB | Chosen. A moved entry looks to the journal like a deleted one, so replay, packs, runs and salvage did not change. A lost disk is only damaged entries. |

The sizes are estimates. The price is the larger SSD, and that it fills first if blobs are small: 4 KiB blobs need one byte of it for each four on the bulk disks. An added disk does not help a provider
whose data directory is full of entries under 128 bytes, as it did when the journal was spread.

## Counted operations

`cargo test -p bucketlog-store measure_disk_operations -- --ignored --nocapture` runs the real store on 13 simulated disks: 33,000 entries of 30 KB in 1,500 buckets, with segments and windows at 1/100 of their size. It is one
deterministic run with uniform writes. Times are arithmetic: 6.7 ms for a read, 8.3 ms for a write or a sync, and 200 MB/s.

| For each | Reads | Bytes read | Writes and syncs | Bytes written | Hard-disk time, ms | The prototype's |
|---|--:|--:|--:|--:|--:|--:|
| Saved entry | 0 | 0 | 0.018 | 30,102 | 0.30 | 0.20 |
| Entry of a copied bucket | 0.139 | 29,954 | 0 | 0 | 1.08 | 1.08 |
| Entry of the 30% of the buckets that are released | 0.011 | 35,821 | 0.020 | 26,657 | 0.55 | |

Compaction stopped at a fifth of garbage and had freed half of the released bytes, so a freed entry costs 1.1 ms, against the prototype's 1.03. Each segment takes a few small writes and syncs, which segments of 10 MiB overstate. The journal kept
1,014 bytes per entry, its unmoved end included. The footers of the journal were not written in this run.

Extrapolated to 2,000 writes and as many deletions a second, 1% of the buckets moving daily, and the prototype's scrub, that is 28% of each of 12 disks.

Three real providers then each had one [rate-limited disk](copy-path.md#rate-limited-disks-and-links), with a twelfth of that load: 167 writes of 30 KB a second for 75 s, as many deletions after the first 36 s, and a scrub every 25 s. Each disk made 21.6 reads of 11.7 MB and
9.1 writes of 7.9 MB a second, which is 20% of its operations. The arithmetic above makes that 32% of its time, if every operation seeks. The p99 of a save was 17 ms. The oldest blobs were deleted first, which favors compaction.

One run of three real providers had a bulk directory each, a window of 30 MB, and 400 operations a second for 55 s, with reads and deletions. Two providers were killed and one lost power. All 15,572 writes were saved, no read failed, and the
history had no violation. All directories were on one disk.

## Crash safety

| Option | Outcome |
|---|---|
| Journal an intent, and delete the file at a start if no commit follows | Rejected. A damaged commit record would delete the only copy. |
| Keep the temporary name until the commit is durable | Rejected. Readers would need two names. |
| **Name the file, commit it, and commit any named file of this history later** | Chosen. One rule covers a crash, a damaged record, a hung disk that finishes late, and a disk that returns. |

A commit gives a file only the extents that are new or that it has copied, so a second copy is empty at once and removed like any other segment. The footer's boot and position tell this history from that of a later copy of the data directory, whose files are never touched.

## Liveness

A deletion knows a journal position, but its segment takes an index lookup. So the writer queues the release, and a background thread counts it. The count is only a hint: a segment's records are checked against the index before any is dropped. That check reads the
journal's copy of the footer, and no bulk disk.

**A wrong guess.** The queue was first kept only in memory, since one random segment is recounted every 10 s. The test with a fault at each step found live bytes 8% to 25% too high after a restart, and at 45,000 segments the recount takes days. The queue is now part of
each flush, and a segment's row says whether it has had its first exact count.

The journal's own selection copies the usage table 256 segments at a time, and decides outside the writers' lock.

## Hung disks

Each disk has one thread for its writes, checks and removals, and the store's shutdown does not join it. Reads first ran on the caller's thread, at most four for each disk. But the provider's pools for peers and challenges have four threads, so one hung disk
would have taken all of them. Each read now gets its own thread and a timeout of 5 s.

The budget charges the measured time of each operation instead of a rate. It needs no setting for each kind of disk, and backs off when other reads slow the disk. Moves are not charged, since they must keep up with the writes. Its effect on latency is not measured.

## A full fast disk

Earlier releases continued the journal on another disk. That is gone, so a start on a disk that another program has filled needs other room for its boot record. Deleting a reserve file would hand the space to that program. The store renames one of two files of zeros instead.
