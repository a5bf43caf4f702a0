# A restart during the recovery after `restore-journal` forgets the missing blobs

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** The provider ended its recovery with none of 100 blobs repaired, and an audit slashed it.

**Cause.** A start checked only the ranges whose blobs had not moved, and the mover marks a range as moved although its blobs are missing.

**Fix.** A restore is followed by a check of the whole journal, whose cursor is stored. See [durable checks](../durable-checks.md).

**Cost.** [The design](../durable-checks.md#costs) lists the costs.

**Test.** `recoveries::restart_during_the_recovery_after_a_restore_forgets_no_missing_blob`.
