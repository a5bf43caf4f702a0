# A renewal is refused after a temporary price cut

Status: open. Rank 3.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** After a price falls and returns, `fund` fails although the monthly cost is below the limit. d96856e does not have
this.

**Cause.** By reading: credits that the price cut refunded still count as prepaid.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/renewal-refused-after-price-cut.py).
