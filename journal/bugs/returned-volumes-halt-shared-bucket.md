# Returned volumes did not resume a shared bucket

Status: fixed. Rank 1. Promises: O8, W5.

**Found by** an independent model-run test of the store.

**Symptom.** Providers that hold other buckets too ran for seconds without their volumes. Their shared bucket never resumed.

**Cause.** That of [volume-return-halts-buckets](volume-return-halts-buckets.md), which has the fix, its cost and the tests.
