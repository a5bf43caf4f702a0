# `delete-bucket` refunds used write allowance

Status: open. Rank 3. Promises: C12.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** An owner buys 120 months, uses the write allowance of 100 and deletes the bucket. The writes cost almost nothing.

**Cause.** `close_agreement` computes the refund from time only.

**Fix.** None has been attempted. The ledger sees no written bytes, and only the providers can be trusted to report them. So the refund
would have to wait for their checkpoints, also after moves and price cuts, or the allowance would have to grow with time.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/known-refund-after-write-allowance.py).
