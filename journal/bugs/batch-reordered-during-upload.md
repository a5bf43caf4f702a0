# Concurrent uploads reorder a batch at a leader change

Status: open. Rank 2. Promises: S2.

**Found by** an independent model-run test of the SDK.

**Symptom.** A device calls `append_batch` with blobs above and below 8 KiB while other uploads span a leader change. The entries
are saved out of order without any fault.

**Cause.** `select_first_provider` sends small entries to the new leader and chunked ones to the connection with pending uploads.
`predecessor` applies only within one connection.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-client/batch-reordered-during-upload.py).
