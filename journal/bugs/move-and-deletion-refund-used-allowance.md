# A move to free writes at the same monthly cost refunds used allowance

Status: fixed. Rank 3.

**Found by** an independent model-run test of the payment for advance writes.

**Symptom.** An owner writes 8 months' allowance, moves to providers whose writes are free but whose monthly cost is the same, and deletes the bucket. It pays 0.0001 credits for bytes that are priced 0.023.
A lower plan, a second move, or a purchase after a price cut refunded those credits too.

**Cause.** A move paid for those bytes only from [its savings](../plan-changes.md), and this one has none. A deletion then priced them at the new write prices.

**Failed attempts.** Paying the difference of the write prices closed this case, but halved an honest user's term in such a move.

**Fix.** The move records that difference as a debt to the leaving primaries, which every later refund or saving pays first. [plan-changes.md](../plan-changes.md#a-move-to-lower-write-prices) has the options.

**Cost.** The ledger stores a debt for such a bucket, from version 5 of its rules. That was not measured.

**Test.** `each_refund_after_a_move_to_free_writes_first_pays_for_the_bytes_written_in_advance` and the two tests after it, in the ledger's `tests/market/plans.rs`.
