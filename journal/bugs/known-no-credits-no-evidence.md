# A user without credits got no evidence

Status: fixed. Rank 2. Promises: B6, E1, E2.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** `dispute` failed for lack of a deposit.

**Cause.** Every dispute and challenge took one.

**Fix.** A writer that cannot pay disputes its own receipts without a deposit, and an owner challenges without one, each
within an allowance per bucket.

**Failed attempts.** Rejected: taking the deposit from the payer lets a user spend its company's credits.

**Cost.** Version 3 of the rules.

**Test.** `writer_without_credits_disputes_its_own_receipt_only` and
`owners_challenges_cost_nothing_within_an_allowance`.
