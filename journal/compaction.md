# Compacting the journal

## Problem

Deleted blobs, released logs and superseded votes stayed on disk. The index must remain rebuildable from the journal
alone, because that is what makes damage to it harmless.

## Options

| Option | Result |
|---|---|
| Copy live records to the journal's end | The original plan. An update can be replayed only after its predecessors, so moving old ones behind newer ones breaks the rebuild. Every update would have to restate its bucket, about 300 bytes per write, and compaction would race writers for index rows. |
| The same, with the index as the authority | Simple, but one damaged index file would lose a provider. |
| Punch holes | No copying. But each header that stays pins a 4 KiB block, so it frees little of small blobs. |
| **Rewrite a segment under the same positions** | The index, pending votes, anchors and the replay order do not change. A crash leaves the old file or the new one. |

Only the last was built, so the others have no measurements. Its costs are one more 4 KiB read, of the extent table, for
each read from a compacted segment, and that small segments are never merged.

Keeping a record is always safe, so each removal needs a reason that is already in the journal. A staged entry that no log
or vote refers to may be about to enter a vote. It is removed only if the bucket has a later checkpoint. An update of
votes alone is removed on the same condition: removing every superseded one could drop the update that cleared a vote and
keep an earlier one, which a rebuild would then restore.

Deleting a log changes the key of its index rows, so no reader can see a stale row, and the rows are removed later without
a race against a new copy of the log.

## When to compact

The first rule was "a third of the journal is garbage". By the record sizes, votes and padding are 35 to 40% of the journal
with small blobs, so that rule would have compacted continuously during the main job, at two index lookups per entry. Now
deleted data triggers at a fifth, and other garbage only at half.

`bucketlog-bench run --providers 3 --buckets 100 --max-live-blobs 20 --blob-size 4096..262144` keeps about 337 MiB live on
the three disks together, as computed from the mean blob size. The figures are the whole cluster's directory, ledger
included, on a machine at a load average of 35 to 60.

| Rule | Load | After 10 s | At the end | Highest |
|---|---|---|---|---|
| A third of any garbage | 540 writes/s for 60 s | 574 MiB | 681 MiB | 681 MiB |
| A fifth of deleted data | 500 writes/s for 72 s | 471 MiB | 600 MiB | 669 MiB, among samples 3 s apart |
| The same, with 17 power losses and a wiped disk | 450 writes/s for 72 s | 458 MiB | 533 MiB | 604 MiB, among samples 3 s apart |

Without compaction these runs would have taken over 3,000 MiB.

## What did not level off

Disk use still rose by about 2.5 KB for each deleted blob on each primary: two headers, two signed checkpoints, index
rows and anchor leaves. That is 4% of these blobs, so the total passes twice the live bytes after the live data has been
replaced 10 to 15 times. A run with 104 MiB live and 20 replacements ended at 214 to 263 MiB. Old checkpoints must stay for
the dispute window. Dropping their signatures after it would save about a quarter; the rest needs a format that collapses
deleted subtrees. [Packs](packs.md) have since removed most of it.

## Segment size

With fixed 1 GiB segments a small provider could free nothing. A segment is now a sixteenth of the journal and at least
16 MiB. Each new one costs a directory sync, so it also lasts at least a second. That last rule's gain was not measured.

## One thread, and the order of segments

At 2,000 writes and as many deletions a second, a store of 100,000 live blobs read 54,000 to 60,000 index blocks a second, against 100 without moves and compaction. The page cache held them all, and compaction kept up.

A full provider's index is 195 GB, so a record in an old segment costs about two reads of the SSD. The rest is arithmetic, at 0.1 ms a read. Freeing 4,000 records a second from segments that are a fifth garbage copies 16,000 and takes 3.2 s of each second.
One thread keeps up only once the segments that it takes are about 45% garbage. That costs space on the SSD, and is stable if it takes the emptiest.

It did not: it took the *oldest* segment that qualified. So while old segments kept it busy, those of the latest move would have kept their blobs, 60 MB a second, until the disk was full. Those now come first, since each lookup there frees 30 KB instead of a few hundred bytes, and
old segments follow by their share of garbage. `moved_blobs_leave_the_journal_before_an_old_segment_is_compacted_again` fails with the old order. No run had an index larger than memory, so the gain is not measured.

Several threads were not built. Packing relies on being the only writer of packs, and the new order turns a lack of time into garbage instead of refused writes.
