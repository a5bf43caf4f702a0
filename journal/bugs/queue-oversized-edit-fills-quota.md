# An oversized queued edit consumes the remaining quota

Status: open. Rank 3. Promises: S9.

**Found by** an independent model-run test of the offline queue and cache.

**Symptom.** A queued attachment that exceeds the quota fails but leaves its packs. Other paths' edits then fail for lack of
quota, and neither `discard_queued_edits` nor a default `collect_garbage` frees it.

**Cause.** `upload_contents` uploads packs without first checking `fetch_free_bytes`, and `write_contents` indexes them as an
unfinished upload.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-queue/queue-oversized-edit-fills-quota.py).
