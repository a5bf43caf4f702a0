# A data directory that is too small for the journal

## Problem

[Bulk disks](bulk-disks.md) take only blobs, so about 1 KB of each entry stays in `data_directory`. Once that was below `min_free_bytes`, the provider refused writes although its other disks were empty. Release 0.3 continued its journal on any
disk, so this was [a regression](bugs/full-data-directory-refuses-writes.md), and an added disk no longer helped a provider with small blobs.

## Options

| Option | Outcome |
|---|---|
| Continue the journal on a bulk disk, as 0.3 did | Rejected by reading. Every save would wait for a hard disk, and the loss of that disk could take the journal's end, which no later record reveals. |
| Move headers and updates into bulk segments | Rejected for the reasons in [bulk-disks.md](bulk-disks.md#what-moves). It would also need a new format. |
| **Write a compacted segment to a bulk disk** | Chosen. The store already read, compacted and took back such segments, for the disks of earlier releases. It needs no format. |

A segment spills only as the last resort of a compaction step, once its blobs have moved, and while the spare space is below a sixteenth of the directory's segments. It returns above an eighth. The last segment can do neither, so
without spare space it ends at an eighth of the free space.

The threshold had to change too: a directory of 800 MB has nothing to spill, and is still below 1 GiB. New entries now need a quarter of `min_free_bytes` while a bulk disk has room, as in 0.3. The lower reserves follow that quarter
whenever bulk disks are configured. Otherwise a bulk disk that fills would raise them, and refuse the deletions that free it.

## What a spilled segment costs

- A read of its records waits for a hard disk. That includes the latest checkpoint of an idle bucket, so a hung disk can delay saves.
- Its deleted entries are not packed until it returns.
- Its footers go to another bulk disk, so the loss of one disk still loses no state. With only one bulk disk it does.

**A wrong guess.** A missing range was rewritten together with the segment before it, which suited one lost file. A lost disk can take all spilled segments, and the one new file then exceeds its 4 GiB of offsets. A start now registers
a segment without a file for every 64 footers of the range.

`restore-journal` keeps the spilled segments and fills the ranges between them. Deleting them would have been simpler, but the command may be run while the data volume is merely not mounted.
