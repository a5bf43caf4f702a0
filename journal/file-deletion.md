# Deleting chunks while other devices write

## Problem

Chunks are deduplicated, so a `put` may refer to a chunk that another device is about to delete. A running upload's packs
are unreferenced too. Deleting either loses data that was reported as saved.

## Options

| Option | Result |
|---|---|
| A lock, as in restic | Rejected without building: a device that goes offline blocks the others until a timeout, and a timeout depends on clocks. |
| A grace period before deletion | Rejected without building: it depends on clocks, and frees no quota when the user needs it. |
| Retire a pack in a record, replay that record, then delete | Chosen. A retirement of a used pack is ignored, and a write that needs a retired pack is void and is repeated. |

The log's order decides the race, so safety does not depend on timing. Packs that no version has ever used are kept unless
the user passes `--unfinished`. That rule only saves work.

Tests pause one side before each of its appends while the other runs. On real processes, three devices ran 435 `put`,
268 `rm`, 97 `gc` and 135 `get` commands in 60 s, with shared chunks, while a primary was killed 15 times. Every command
exited 0, and a fourth device restored exactly the expected 2,771 files.

## What was missed at first

A full bucket accepts delete entries but no blobs, and the retirement is a blob. So a full bucket could never be freed.

| Option | Result |
|---|---|
| Providers admit small blobs beyond the quota | Rejected: small notes would use that allowance up too. |
| Delete without retiring when full | Rejected: it brings the race back. |
| Keep a 64 KiB padding entry, and delete it when a removal is refused | Chosen. It costs two appends in a bucket's first `put`. |

An unpaid bucket, or one without write allowance, still refuses `rm`.

## Deleted contents in shared packs

The first version rewrote a pack only when less than 67% of it was in use, which bounded the space at 1.5 times. But `rm` of
a small file then left its bytes in the bucket, where a key that was granted later could decrypt them. Now any unused byte
causes the rewrite. That costs up to 1 MiB of upload per deleted version, and at most one rewrite of each pack per command.
Marking only the packs of `rm` was rejected without building: it misses versions that `gc --keep` discarded earlier.
