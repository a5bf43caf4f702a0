# `rm` of an unrelated file made a running streamed upload fail

Status: fixed. Rank 3. Promise: F20. An independent model-run test found it.

**Symptom.** During a WebDAV `PUT` of 8 MiB, another device stores a small file and removes it with `rm`. The whole body was uploaded, and the answer was 503.

**Cause.** A collection deleted every unindexed pack before a discarded version, because it may hold that version's contents. A running upload always has some, and a stream cannot upload them again.

**Fix.** A stream's pack has exactly one chunk, and says so by the checksum flag of its zstd frame. The collection, which downloads each unindexed pack anyway, hashes such a chunk. It deletes the pack if a version has had
that chunk, and otherwise indexes it, which makes it part of an unfinished upload.

**Rejected.** Keeping each chunk in memory until its pack is indexed needs up to 64 MiB, and still fails if the index is saved between the collection's scan and its closure. Skipping the pack without indexing it would hide it from later
collections. A full length does not show a single chunk, because 255 files of 4 KiB have it too.

**Cost.** 4 bytes and a checksum per pack of a stream. `rm` decrypts those packs, and keeps those of an unrelated interrupted stream until `gc --unfinished`. A collection of release 0.4 still deletes them.

**Tests.** `collection::deletion_of_another_file_keeps_the_packs_of_a_running_stream` failed without the fix. `deletion_also_deletes_the_packs_of_an_interrupted_stream_of_the_file` is its control.
