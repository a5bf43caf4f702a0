# Small entries make a scrub pass exceed `scrub_interval`

Status: open. Rank 4. Promises: O3.

**Found by** an independent model-run test of the store.

**Symptom.** With 20,000 blobs of 100 bytes, a pass takes about 10 intervals by calculation. Damage stays undetected meanwhile,
and a challenge that reaches it slashes the provider.

**Cause.** `scrub_store` derives its budget from the journal's size, but `scrub_bucket` charges at least 4,096 bytes per entry.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-store/scrub-exceeds-interval.py).
