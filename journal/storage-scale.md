# Measuring the store at 45 TB

## Problem

Every figure for a full provider was arithmetic on prototypes, or from stores of a few thousand entries. No machine here holds 45 TB, or even the 100 GB of records that 100 million entries have without blobs.

## Method

`cargo bench -p bucketlog-store --bench scale -- OPTIONS` runs the real store with its threads on real files, and counts each operation as if there were no page cache. A flush and a window hold as many entries of each bucket as at full
size. Each write is one round without votes. One store cannot have everything at once, so there are three. Each figure is from one run in `/dev/shm`, on 32 cores at a load average of 60 to 100.

| Store | Options | Real | Scaled or left out |
|---|---|---|---|
| Index | `--discard --bulk-disks 0 --shards 4 --segment-bytes 1600000 --entries 1000000,10000000,30000000,60000000,100000000` | 150,000 buckets, the index | Blobs of 128 bytes; old segments keep only their length; no deletions |
| Segments | `--buckets 15000 --segment-bytes 17000 --entries 1000000,3200000` | 62,685 bulk segments | Blobs of 128 bytes |
| Disks | `--buckets 1500 --blob-bytes 30000 --shards 1 --segment-bytes 33554432 --replacements 3` | Blobs, moves, compaction, footers and the scrub | 100,000 live blobs; segments of 32 MiB |

With bulk disks, 100 million entries would have taken hours: the move and the compaction each cost about 50 µs for an entry, on one thread.

## The index

| Entries, millions | Segments | Index, GB | Written, in sizes of the index | Written for a new entry, B | Largest drop in size | Peak memory, MB | Reads for an entry; a proof |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 | 5,619 | 1.3 | 7.8 | 1,069 | 30% | 178 | 3.5; 5.6 |
| 30 | 17,050 | 4.0 | 8.2 | 1,133 | 10% | 187 | 5.7; 12 |
| 60 | 34,153 | 7.8 | 9.4 | 1,366 | 8.1% | 220 | 7.0; 15 |
| 100 | 57,127 | 13.0 | 9.9 | 1,368 | 5.05% | 242 | 8.2; 18 |
| 1,500, extrapolated | | 195 | 13 | 1,650 | 1% | At most 1,200 | |

- **Writes.** A tier adds 135 bytes for each entry, and one more tier fills before 1.5 billion. Larger logs have two more MMR peaks in their heads, which adds 130. About half of all writes are heads: each flush writes one of
  400 bytes for almost every entry. So the goal of 8 needs smaller heads, and no other order of merges.
- **Space.** The largest drop bounds what a merge needs. It was 390 to 660 MB at every size, and is mostly the old heads that merges remove. Nine tables of 128 MiB add 1.2 GB at full size, and a merge of all runs takes about 2%.
- **Memory.** The extrapolation is linear, although the caches are bounded and the segments are already at their full number. The store with 12 bulk disks and real blobs peaked at 690 MB, so both together take at most 1.7 GB.
- **Restart.** With 100 million entries it took 0.5 s and 4,900 reads, nearly all of the index. With 62,685 bulk segments it took 0.14 s, and read no bulk segment. The replay reads up to 384 MiB. All files were in memory; on an SSD at
  0.1 ms a read the estimate is 2 s. It leaves out the listing of about 200,000 footers on the hard disks, which no run has timed.

A first run stopped at 40 million entries, through a defect of the benchmark: it waited for a flush that only its next write would have requested.

## The hard disks

Deletions are uniform over all ages, which is the worst case for compaction. Times are arithmetic: 6.7 ms for a read, 8.3 ms for a write or a sync, and 200 MB/s. The shares are extrapolated to 12 disks.

| Work | Reads; writes | Read; written, KB | Rate | Share of each disk | With segments of 10 MiB |
|---|--:|--:|--:|--:|--:|
| A write and a deletion, footers included | 0.022; 0.038 | 88; 88 | 2,000/s | 22.5% | 27.0% |
| The scrub of a live blob | 0.009; 0 | 36; 0 | 2,480/s | 5.0% | 6.6% |
| An audit's sample, assumed | 2; 0 | 30; 0 | 40/s | 4.5% | 4.5% |
| A migrated blob: its copy, and a write and a deletion | 0.39; 0 for the copy | 33; 0 | 174/s | 5.9% | 10.1% |
| **Sum** | | | | **37.8%** | 48.2% |

Real segments have 1 GiB, so the first column is still an upper bound. The bytes alone take 20%, so the goal of 25% would need less compaction, and so more garbage than a fifth.

## Saves beside the background work

`--buckets 1500 --blob-bytes 30000 --shards 1 --segment-bytes 33554432 --entries 60000 --replacements 1 --save-seconds 30` times batches of 10 writes and 10 deletions every 5 ms until they are durable. The journal is on a virtual disk, and
the bulk disks are in memory. The full store is scrubbed as fast as the budget allows. The empty one neither moves nor compacts.

| Machine | p99 in the empty store, ms | In the full one |
|---|---|---|
| At a load average of 120, which hides any difference | 294; 18; 84 | 172; 779; 98 |
| Idle, with `--entries 100000 --save-seconds 60` | 3.2; 3.7; 6.2 | 7.5; 7.8; 7.4 |
| Idle, with `--entries 100000 --save-seconds 22 --weekly-scrub` | 2.4 | 9.7 |
| The same for 30 s with all files in memory, on 4 cores of a machine that ran two clusters and that its host delayed | 21; 5.3; 30 | 38; 89; 9.5 |

**The required 1.5 times is missed:** 2.3, 2.1 and 1.2 times, and 4.1 in the short run. No run lasted 20 minutes or had a full provider's index.

**A wrong guess** was that the scrub causes it, since it ran far faster than a weekly pass. It is no better at a full provider's rate. In that run the p99 of the sync rose from 2.0 to 5.3 ms, and that of the store's calls from 0.4 to 1.6 ms, while the medians rose by 0.06 and 0.09 ms. The benchmark's one
thread also delays the next batches after a slow one. So most of it is in the sync, on a disk on which compaction writes 10 MB/s and removes two segments a second, with `discard`. Which of those delays it was not isolated. Reusing segment files would avoid the removals, and was not tried.

## The fast disk

| For each entry | Bytes | At 1.5 billion live entries |
|---|--:|--:|
| Header, update with its signed checkpoint, anchor leaf and extent tables | 890 | 1.3 TB |
| Index, with extents | 150 | 0.2 TB |

That is 3.4% of the bulk disks, and one SSD of 2 TB. Deletions add more than the live entries: a deleted blob and its delete entry keep both records for 7 days unless they are packed, which is 2.5 TB at 2,000 a second. A provider that deletes as
fast as it writes therefore needs 4 TB, and 5 with garbage.

| Option | Saves | Outcome |
|---|--:|---|
| Move the updates to the bulk disks | 1.3 TB | Rejected, for the reasons in [bulk-disks.md](bulk-disks.md#what-moves). |
| Drop the signatures of checkpoints after 7 days | 0.6 TB | Rejected. A live entry's earliest checkpoint would no longer be provable, and it saves nothing of the deletions. |
| **Keep both** | | Chosen. A smaller SSD [spills](full-data-directory.md) to the bulk disks and refuses no write. |

## What does not scale yet

Compaction of the journal looks up every record that it copies, on one thread. With 400,000 live blobs, a write and its deletion took 32 reads of the index and about 370 µs of CPU on all threads, over half of it in that compaction. At 2,000 a
second that thread is already busy for about 40% of the time, with all reads from memory. At full size many go to the SSD, so compaction would probably fall behind steady deletions, and the journal would grow. No run shows at which size. A row for each freed
record would let it copy the others without a lookup. On an idle machine the thread used 33% of a core with 100,000 live blobs. [compaction.md](compaction.md#one-thread-and-the-order-of-segments) has the order that makes a lack of time cost only space.
