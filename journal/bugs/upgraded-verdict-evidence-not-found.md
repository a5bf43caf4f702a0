# Explorer evidence links fail for disputes from the first release

Status: open. Rank 4. Promises: V2, U1.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** For a dispute opened before the upgrade, `/verdicts` offers a download that answers 404. The owner's evidence file
remains valid.

**Cause.** The first release stored no receipt, so `find_disputed_receipt` returns `None`. The explorer links every verdict
regardless.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-ledger/upgraded-verdict-evidence-not-found.py).
