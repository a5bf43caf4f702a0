# `rm` of an unrelated file makes a running streamed upload fail

Status: open. Rank 3. Found by an independent model-run test.

**Class** failed operation.

**Trigger** Plain use. During a WebDAV `PUT` of 8 MiB, another device stores a small file and removes it with `rm`. The two share no contents.

**Got** The whole body is uploaded, and the answer is 503, "another device freed space concurrently in each of 5 attempts". There was one attempt. A stream must restart from its beginning.

**Expected** "Both are safe while other devices work. They keep the packs of unfinished uploads" (docs/files.md).

**Cause** `select_unindexed_range` (bucketlog-files/src/garbage.rs) deletes every unindexed pack before a discarded version. A running upload always has some: `upload_pack_stream` (packs.rs) appends an index only when another pack ends, so they stay unindexed while the source is idle. `write_dated_stream` cannot upload them again.

**Same mistake** Seen with `create_file` and `delete_tree`. By reading: `put -`, the npm `writeFile`, and `gc --keep` while any note is autosaved.

**Repeats** 3 of 3. The control passes.

**Options, from reading** Indexing on a timer would protect only an idle source, because an active one always has unindexed packs. A complete fix keeps each chunk in memory until its pack is indexed, and uploads the closed ones again. That adds up to 64 MiB and the transfer window, which would exceed the browser's target of 100 MB unless streams index more often. Neither was built.

**Test** `tests/known-bugs/3-files/rm-of-other-file-fails-running-upload.py`, an expected failure.
