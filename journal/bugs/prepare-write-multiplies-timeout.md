# Concurrent offline `prepare_write` calls timed out one after another

Status: fixed. Rank 3.

**Found by** an independent model-run test of the offline queue and cache.

**Symptom.** An offline editor called `prepare_write` for 30 keystrokes. The next `flush_queue` still waited after 65 s.

**Cause.** Callers that waited for `key_lock` shared a success, but not a failure.

**Fix.** A caller that waits for another one's request gets its result. The confirmation of the policy and the upload of
the reserve use the same code.

**Failed attempts.** None.

**Cost.** None.

**Test.** `queue::concurrent_key_confirmations_share_a_failure`.
