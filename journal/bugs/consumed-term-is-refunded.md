# A payer is refunded a term that is already consumed

Status: open. Rank 3.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** `delete-bucket` gives a company part of the owner's prepayment, although the company's own term is used up. d96856e
does not have this.

**Cause.** Version 3 of the rules refunds in proportion to what each account has paid, whether or not that payment is consumed.
`only_the_owner_deletes_and_each_party_gets_its_payment_back` was changed to expect this, and must be restored with the fix.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/consumed-term-is-refunded.py).
