# The upgrade from the first release and one restart halted a bucket

Status: fixed. Rank 1. Promises: O4, W5.

**Found by** an independent model-run test of the store.

**Symptom.** The upgrade rebuilds the index, and the next restart reported lost state on all primaries.

**Cause.** That of [rebuild-reports-false-loss](rebuild-reports-false-loss.md), which has the fix and the test.
