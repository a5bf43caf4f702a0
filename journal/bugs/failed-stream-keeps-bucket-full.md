# A failed stream fills the quota, and the API cannot free it

Status: open. Rank 4. Found by an independent model-run test.

**Class** lasting refusal of writes.

**Trigger** Plain use. `create_file` without `expected_bytes` gets more than the free quota of 20 MiB, and fails with `LimitExceeded`.

**Got** The vault has no file and about 8 kB free, so notes are no longer saved. `delete_tree` of the path gives `NotFound`. Deleting other files frees only the unindexed packs, and leaves 14. Only `bucketlog gc --unfinished` frees those, and a user of an app has no command line.

**Expected** A failed or dropped writer frees its packs, or the API has a method for that. A stream cannot resume, so they are of little use.

**Cause** `write_dated_stream` (bucketlog-files/src/streams.rs) leaves its packs on every error. `Session` exposes no `collect_garbage`.

**Same mistake** By reading: every aborted npm `writeFile`, and an incomplete WebDAV `PUT`, which "changes nothing".

**Repeats** 3 of 3. The control passes.

**Test** `tests/known-bugs/4-bindings/failed-stream-keeps-bucket-full.py`, an expected failure.
