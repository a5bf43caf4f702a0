# A replaced bucket confirmed a waiting `append` when its primaries resumed

Status: fixed. Rank 1. Promises: X10, B5.

**Found by** an independent model-run test of imports.

**Symptom.** `append` printed "Saved as entry 1", and `read 1` failed in the successor.

**Cause.** Resumed primaries admitted the request before they read their feeds, and the third voted for it.

**Fix.** See [replaced-bucket-accepts-writes-without-ledger](replaced-bucket-accepts-writes-without-ledger.md).

**Failed attempts.** None.

**Cost.** See there.

**Test.** `one_primary_that_knows_of_the_fence_prevents_a_direct_decision_and_the_round_finishes_unconfirmed` in the
simulator, and `bucket_that_the_ledger_has_replaced_confirms_no_write_when_it_returns_during_a_ledger_outage`. It was
not run without the fix; the reproduction script shows the symptom on d96856e.
