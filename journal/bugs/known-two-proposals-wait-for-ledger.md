# A round with two proposals needs the ledger

Status: open. Rank 3. Promises: B16, S5, W5.

**Found by** an independent model-run test of the providers.

**Symptom.** A provider pauses briefly under load, and the ledger fails as it resumes. A few buckets save nothing during the
outage, despite three healthy primaries.

**Cause.** In the ballot's `support`, a yield counts only at the ledger, so the primaries cannot choose between two proposals.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/known-two-proposals-wait-for-ledger.py).
