# A former primary with an open receipt kept a deleted bucket

Status: fixed. Rank 4. Promises: C6, O9.

**Found by** an independent model-run test of the providers.

**Symptom.** It held the whole copy after `delete-bucket`, and its `/health` was 503.

**Cause.** Only the last primaries' feeds have the closure. The former one kept forwarding its entry to them, and kept its copy meanwhile.

**Fix.** The lookup that precedes each attempt also asks whether the bucket is closed.

**Failed attempts.** None.

**Cost.** A second ledger read per attempt.

**Test.** `lookup_reveals_that_a_bucket_is_deleted`. Without the fix the copy stays.
