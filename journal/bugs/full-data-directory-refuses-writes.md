# A full `data_directory` stops writes although the extra disks have room

Status: fixed. Rank 3. Promises: W9.

**Found by** the developer of [the bulk disks](../bulk-disks.md), as a cost of that design. Release 0.3 passes the script.

**Symptom.** `data_directory` falls below `min_free_bytes`, and the provider refuses writes while its extra disks are nearly empty. If that happens on two primaries, their bucket saves nothing.

**Cause.** The journal used to continue on any disk. It now stays in `data_directory`, so that no save waits for a hard disk. Only live blobs of at least 128 bytes move, so headers, checkpoints and the index keep growing there.

**Fix.** Compacted segments [spill](../full-data-directory.md) to a bulk disk while `data_directory` is short of space, and writes need only a quarter of `min_free_bytes` while a bulk disk has room.

**Cost.** A read of a spilled record waits for a hard disk. An index that alone outgrows `data_directory` still stops writes, as in 0.3.

**Test.** `spill.rs` in the store's tests.
