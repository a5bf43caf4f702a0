# Reads from memory

## Problem

Every read of a client went to a read thread, even that of a head which had just been written. It cost two wake-ups, and could wait behind reads of the disk. That was known from the code, not from a profile.

## Options

| Option | Outcome |
|---|---|
| A `try_` variant of each read of the store | Rejected. A response needs the head, the checkpoint, rows, nodes and entries, so most of the reader would exist twice. |
| A cache of each bucket's signed head | Rejected. At 500 bytes or more for each of 150,000 buckets it takes a third of a provider's memory, and it serves no entry. |
| **Run the same read first on the connection's thread, with the disk forbidden** | Chosen |

Inside `platform::read_from_memory`, a file is read only with `RWF_NOWAIT`, so the page cache counts as memory, and no file is opened. Anything else fails with `WouldBlock`, and a read thread repeats the whole read.
The store skips some failed reads, such as a prefetch or a damaged copy. So a miss is also recorded in a thread-local flag, which discards the result whatever the read made of the error.

Bulk reads, and reads whose grant has not been checked yet, go to a read thread at once. A check takes up to 55 µs, and there it shares a batch and delays no write.

## Limits

The journal is written with direct I/O, so a head that was written more than 8 MiB ago and not read since still needs the disk. That is the usual case for a session's first read.

The gain in time was not measured. `memory_reads_total` against `reads_total` gives the share of reads that it serves.
