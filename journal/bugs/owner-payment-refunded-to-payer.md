# An owner's payment was refunded to the payer

Status: fixed. Rank 3. Promises: C6.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** After a price cut, the company received half of the owner's prepayment.

**Cause.** Every decrease of the escrow went to the payer.

**Fix.** [Escrow shares](stranger-takes-manager-credits.md).

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `no_account_is_refunded_more_than_it_has_paid`, which fails under version 2 of the rules.
