# `restore-journal` never copies blobs whose round was open during a move

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** After three providers had restored their journals in turn, no primary had those blobs.

**Cause.** Such a blob stays in the journal, but its range counts as moved, and no moved range was checked.

**Fix.** The whole journal is checked. See [durable checks](../durable-checks.md).

**Cost.** [The design](../durable-checks.md#costs) lists the costs.

**Test.** `recoveries::restore_copies_the_blobs_of_rounds_that_were_open_during_a_move`.
