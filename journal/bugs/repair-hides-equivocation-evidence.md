# `dispute` wrote no evidence against an equivocator that a repair had replaced

Status: fixed. Rank 2. Promises: E12, B12.

**Found by** an independent model-run test of faulty providers.

**Symptom.** The leader equivocates and is evicted, and the bucket is repaired within a second. Once the profile knows the new epoch, `dispute`
exits 0 with no evidence file.

**Cause.** It asked only for the convictions of the current primaries.

**Fix.** It also asks for those of every earlier epoch's primaries.

**Failed attempts.** None.

**Cost.** One ledger query for each earlier epoch and each former primary.

**Test.** `dispute_writes_the_evidence_against_an_equivocator_that_a_repair_has_replaced`.
