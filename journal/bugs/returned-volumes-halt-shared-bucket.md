# Returned volumes do not resume a shared bucket

Status: open. Rank 1. Promises: O8, W5.

**Found by** an independent model-run test of the store.

**Symptom.** Providers that hold other buckets too run for seconds without their volumes. Their shared bucket never resumes.

**Cause.** That of [volume-return-halts-buckets](volume-return-halts-buckets.md).

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/1-store/returned-volumes-halt-shared-bucket.py).
