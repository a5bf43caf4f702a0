# Concurrent bucket copies saturate a link without finishing

Status: open. Rank 3. Promises: M12, M11, O11.

**Found by** an independent model-run test of the providers.

**Symptom.** During `provider exit`, 20 buckets of 3 MiB move over 20 Mbit/s. At most one finishes in 110 s, although 262 MiB are
sent.

**Cause.** Same bug as copy-never-ends-on-slow-link: `advance_catch_up` duplicates a request after 1.6 s, and `call_peer` discards
responses after a fixed 10 s.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/copy-congestion-collapse.py).
