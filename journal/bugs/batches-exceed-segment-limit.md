# A batch can exceed the limit of a journal segment

Status: open. Rank 3. Found by an independent model-run test of [the shorter segments](rewrite-and-compaction-overrun-reserve.md).

**Symptom.** With `min_free_bytes` of 4 MiB, one `put` of a directory left segments of 8 MiB, against a limit of 2 MiB. The full provider then freed no deleted blob. With 8 and 16 MiB, shorter segments were freed and writes resumed.

**Cause.** `SyncWorker::close_batch` ends a segment only between batches, and a batch holds up to `max_unsynced_bytes`, which is 64 MiB. The default `min_free_bytes` of 1 GiB was not run.

**Not attempted.** The unsynced bytes could be limited to a share of a small `min_free_bytes`. That changes the write path, and needs a measurement.

**Test.** [An expected failure](../../tests/known-bugs/3-store/batches-exceed-segment-limit.py).
