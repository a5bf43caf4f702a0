# Concurrent audits of a provider that has dropped blobs end without evidence

Status: fixed. Rank 3.

**Found by** the measurements of [the redesigned audits](../conclusive-audits.md), and a model-run test.

**Symptom.** With 48 audits at once of a provider that drops 10% of its blobs, 74 of the 115 that had a dropped blob, in four runs, were inconclusive for it. None of those reported a pass.

**Cause.** A failing audit opens 16 challenges at once. A provider runs 16 at a time, each failure takes 30 s, and a client waits 90 s for a verdict. The challenges stay open, so the ledger still reaches them.

**Fix.** The client asks the primary for each position of the failed request, and first challenges one that fails, so an audit takes one slot instead of up to 16. Its 90 s start again whenever one of the
provider's challenges starts, for up to 15 minutes, in which about 450 can fail.

**Rejected without being built.** Challenging the positions one after another needs no direct requests, but at a loss of 10% an audit would wait in the queue about ten times. More slots would let anyone multiply an honest provider's load.

**Test.** `each_of_50_concurrent_audits_of_a_dropped_blob_yields_evidence_with_one_verdict`. In [the script](../../tests/known-bugs/fixed/concurrent-failing-audits-time-out.py), on real processes, 2 of 8 audits had evidence before the fix.
