# The SDK disputes a receipt whose retry was saved

Status: open. Rank 2. Promises: E2, E7.

**Found by** an independent model-run test of the SDK.

**Symptom.** An append times out with a receipt, its retry is saved in time, and the primaries then stop. The client still
disputes, and the honest leader gets a verdict.

**Cause.** `accept_result` cancels only its own job's watchers. The first attempt's `watch_receipt` keeps a copy of the receipt,
and `dispute_receipt` does not check the store.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-client/saved-retry-is-still-disputed.py).
