# A former primary with an open receipt keeps a deleted bucket

Status: open. Rank 4. Promises: C6, O9.

**Found by** an independent model-run test of the providers.

**Symptom.** A primary crashes after issuing a receipt, and the bucket is moved and deleted before it restarts. It still serves
the copy to `export --salvage` and answers 503, by reading until it has run for 24 hours.

**Cause.** `close_bucket` notifies only current primaries, and `delete_released_copy` waits for a transfer that nobody answers.
`Transfer::new` resets the expiry at each start.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-protocol/former-primary-keeps-deleted-bucket.py).
