# One address can fill the bulk read queue

Status: open. Rank 3. Promises: I3, B11.

**Found by** an independent model-run test of the providers.

**Symptom.** A client keeps 1,000 `Sample` calls in flight at each primary. It is served, while another user's `export` exits 4
with "the provider's read queue is full".

**Cause.** The read queue has no limit per source, and `is_full` refuses all sources alike. The rate limit charges these calls far
less than their CPU time.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/one-reader-fills-read-queue.py).
