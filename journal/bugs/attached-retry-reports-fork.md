# A retry through `attach_bucket` reports a false fork

Status: open. Rank 2. Promises: R4, W4, S1.

**Found by** an independent model-run test of the SDK.

**Symptom.** An application attaches with a checkpoint that ends inside a collapsed run, and resubmits an earlier live entry. It
gets `Error::Fork` for an intact log.

**Cause.** `verify_before_run` treats the client's own missing peaks as an invalid response, and `finish_overlapping_appends`
converts every such error to `Fork`.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-client/attached-retry-reports-fork.py).
