# Batches of small entries time out on slow links

Status: open. Rank 4. Promises: S4.

**Found by** an independent model-run test of the SDK.

**Symptom.** `append_batch` of 60 blobs of 7,000 bytes returns `Unavailable` at 80 kbit/s, and takes nearly three times the
expected time at 128 kbit/s.

**Cause.** By reading, `poll_bytes` applies `SendWindow` only to chunks, and `get_timeout` allows less time than one frame takes.
The batch also goes to the other primaries, and delayed pings close working connections.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-client/slow-link-batch-timeout.py).
