# Opening the store without changing it

## Problem

`Store::open` deleted files and wrote a boot segment before anyone had [confirmed the disk](disk-confirmation.md). A start without the last segment wrote another file at that position, and
deleted the real one when it returned. Files were opened by path, so a late mount received some of them.

## Options

| Option | Outcome |
|---|---|
| Keep writing, but only to the first disk until the confirmation, as 0.3 did | It had three open bugs, and needed rules for a full first disk and for moving segments afterwards. |
| Open read-only, close, and open again for writing | The simplest. But it replays twice, which doubles a rebuild of many hours, and handles of the first store would read a journal that has moved on. |
| Read only the boot and metadata records first | It adds a third pass to a rebuild, and cannot serve a salvage while the ledger is gone. |
| Recover in memory, and activate the same store in place | Chosen. The journal already buffers appends, so the boot record and the repairs of a start simply wait in its first batch. Markers wait in a set. |

None was measured for speed. The chosen one does the same work as before.

## What a read-only store still writes

A rebuild cannot keep billions of rows in memory. Above 8 memtables it flushes to `index.temporary/`, which the activation renames. Rebuilding in place was rejected: an index that ends
after the journal is the only local evidence of a cut journal, and a returning segment would find its index gone. A salvage that meets a damaged index sets the marker for a rebuild, or a lone survivor
without a ledger would meet the same damage after each restart.

## Overlapping segments

The plan was to delete a segment whenever a compacted file covers it. But after consent, the new history can be compacted over the position of a file that returns later. Two histories always differ in a
boot record at the start of a segment, and compaction keeps boot records, so the start compares that record.

The first version compared all boot records in the file's first 4 KiB. Seed 4749 of the [simulator with real stores](store-simulation.md) refused a healthy disk: a torn start had left a segment of 120 bytes, so
the covering file had the next start's boot record in the same block. Only the record directly after the identity counts now.

Of two originals, consent keeps the one that a later segment continues. Otherwise an update of one history could follow the other at an equal size and round. If neither is continued, the one with more updates stays, which undoes
one refused start of 0.3. After several such starts the boot segments continue each other, and the operator must move them away instead; the error names the files.
