# A manager's payment was refunded to the bucket's creator

Status: fixed. Rank 3. Promises: C6.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** `delete-bucket` gave the user the company's 18 credits.

**Cause.** The payment counted as the payer's.

**Fix.** [Escrow shares](stranger-takes-manager-credits.md).

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `no_account_is_refunded_more_than_it_has_paid`, which fails under version 2 of the rules.
