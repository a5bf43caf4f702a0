# Concurrent audits of a provider that has dropped blobs end without evidence

Status: open. Rank 3.

**Found by** the measurements of [the redesigned audits](../conclusive-audits.md), and a model-run test.

**Symptom.** With 48 audits at once of a provider that drops 10% of its blobs, 74 of the 115 that had a dropped blob, in four runs, were inconclusive for it. None of those reported a pass.

**Cause.** A failing audit opens 16 challenges at once. A provider runs 16 at a time, each failure takes 30 s, and a client waits 90 s for a verdict. The challenges stay open, so the ledger still reaches them.

**Possible fix.** Challenge one failed position first, and wait for as long as the queue advances.

**Script.** `tests/known-bugs/3-rules/concurrent-failing-audits-time-out.py`.
