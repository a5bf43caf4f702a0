# A refusal for the end of the term deletes a valid receipt

Status: fixed. Rank 2. Promises: B6, E1, E2.

**Found by** an independent model-run test of the core's promises.

**Symptom.** An append gets a receipt and times out. The term ends, and its retry is refused. `dispute` then finds no receipt, and the lapse has no
evidence.

**Cause.** `Job::accept_result` took every `Refusal::Limit` as a cancellation of the entry's receipts. The ledger accepts the end of the term as no
defense.

**Fix.** Only the quota and the write limit release a receipt.

**Failed attempts.** None.

**Cost.** None.

**Test.** `refusal_releases_a_receipt_only_if_it_would_dismiss_a_dispute`.
