# Concurrent offline `prepare_write` calls time out one after another

Status: open. Rank 3.

**Found by** an independent model-run test of the offline queue and cache.

**Symptom.** An offline editor calls `prepare_write` for 30 keystrokes. The next `flush_queue` still waits after 65 s, and by the
code fails after 310 s.

**Cause.** `prepare_write` holds `key_lock` during its request, and waiters do not share a failure.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-queue/prepare-write-multiplies-timeout.py).
