# Merging an index of 190 GB

## Problem

The [index](index-tables.md) had four tiers, and the last one was merged whole. At 1.5 billion entries that rewrites 190 GB every five hours, about 50 times the index in all, and needs as much free space again. The goals
are 15 times and 5%.

## Options

Only the last was built. The other figures are arithmetic.

| Option | Writes, in sizes of the index | Outcome |
|---|--:|---|
| A leveled last tier, merged by key range | About 20 | Each of its two or three levels rewrites a row five times on average. Lookups would be cheaper. |
| 256 trees by bucket hash | 13 | It was [the plan](store-layout.md). A flush of 2.5 MB would write 256 tables of 10 KB and their parity, or else the trees need shared upper tiers. Each tree still needs more tiers as it grows. |
| **Any number of tiers, and merges that advance by key range** | 13 | Chosen. A run is already a list of tables with disjoint keys, so the tables are the partitions. |

A step writes one table of the output, raises the inputs' first key, and replaces the manifest. The output holds no key that the inputs still have, so reads have no special case. The manifest records the unfinished merge,
and a restart continues it. A lower tier can be merged between two steps. That deleted the merges of pairs, which had stood in for a merge that did not fit.

A merge's tables are a 1,024th of the index, from 12 to 128 MiB, and it needs one for each input and one more. A fixed size was wrong at one end or the other: 64 MiB are 5% of the index at 100 million entries for nine tables, and 16 MiB put
12,000 tables into a manifest that each flush writes.

All runs used to be merged when an eighth of the rows were obsolete. A deletion makes about seven rows obsolete by the time it is collapsed, so that alone would write 3.5 KB for each. At a quarter it is 1.3 KB, and the index can be
a third larger than its live rows. Both are arithmetic.

## Work under the writers' locks

| Before | Now |
|---|---|
| Each flush serialized the usage of all segments and all deleted logs, 2 MB at 45,000 segments, while it held every lock. | They are rows, and a flush writes the changed ones. |
| The sync thread and each call for statistics summed all segments. | The sum is kept. |
| Compaction listed all segments under their lock, and looked each one up six times. | It copies 256 at a time, and joins the two lists once. |

## Reads

The first run with deletions spent a third of all CPU time in short scans of one log, for packs and for extents. A scan could not use the filters, so it sought in every run.

| Change | Effect |
|---|---|
| A filter also holds each key's log, or its group of 64 entries. | Index reads for a write and its deletion fell from 42 to 32, and the CPU time of the whole run by 12%, in one pair of runs with 400,000 live blobs. |
| A run records the journal position at which it ends. | A search for an extent or an anchor skips the older runs. |
| The search for a pack starts with 17 rows instead of 96, unless the segment has several entries of the bucket. | Fewer runs have rows in the range. |
| The decision to pack uses only the index. | Journal reads for a write and its deletion fell from 86 to 15, in runs whose segments also differed. |

The gains of the second and the third were not measured alone.

## The scrub

Sixty nearly empty providers read 129 MB/s. Each verified 64 KiB a second, for which a scan read its window of 2 MiB. Steps are now at least 8 MiB, and the pause after one follows from the store's size and the interval. The floor
of 64 KiB/s is gone, so a small store is also read once a week and at the start of a pass.

Three more defects would have shown only at full size:

- A pass ended at the journal's current end, which it never reaches while writes are faster than the scrub. It now ends where the journal did at its start.
- The index was read whole in the last step. It now takes its share of the steps.
- Each entry whose blob has moved took three lookups, to confirm that the index knows the blob. That is 7,400 lookups a second on one thread, in an index that no cache holds. Above 4 GiB of index only a sample of the
  steps does that. All records and blobs are still verified in each pass; a blob that a *second* fault has left without any record is found later than before.

## Results

[storage-scale.md](storage-scale.md) has the benchmark.
