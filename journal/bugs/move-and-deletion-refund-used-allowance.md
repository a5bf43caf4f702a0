# A move to free writes at the same monthly cost refunds used allowance

Status: open. Rank 3.

**Found by** an independent model-run test of the payment for advance writes.

**Symptom.** An owner writes 8 months' allowance, moves to providers whose writes are free but whose monthly cost is the same, and deletes the bucket. It pays 0.0001 credits for bytes that are priced 0.023.

**Cause.** A move pays for those bytes only from [its savings](../plan-changes.md), and this one has none. A deletion then prices them at the new write prices.

**Fix.** None yet. The ledger could record the unpaid amount and its providers at the move, and deduct it from any refund.

**Failed attempts.** Paying the difference of the write prices closed this case, but halved an honest user's term in such a move.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/move-and-deletion-refund-used-allowance.py).
