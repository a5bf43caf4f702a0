# After a collapse, a full audit challenged the wrong bytes

Status: fixed. Rank 2. Promises: B7, B10, E17.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** It found a dropped blob and yielded no evidence.

**Cause.** The offset was the sum of blob lengths, which are 0 in a collapsed run.

**Fix.** The offset continues from the run's verified end.

**Failed attempts.** None.

**Cost.** None.

**Test.** `audits_do_not_pass_a_dropped_blob_behind_collapsed_bytes`.
