# `delete-bucket` refunds used write allowance

Status: fixed. Rank 3. Promises: C12.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** An owner buys 120 months, uses the write allowance of 100 and deletes the bucket. The writes cost almost nothing.

**Cause.** `close_agreement` computes the refund from time only.

**First analysis.** No fix keeps both C6 and the write allowance. C6 promises that a deletion returns all escrow beyond one day, so nothing may be withheld for
writes. Written bytes are then paid for only if the allowance never runs more than a day ahead. A new bucket could store 68 MiB of its
1 GiB on its first day, and an import could take weeks.

**Failed attempts.** None was built. Releasing the allowance monthly still refunds 29 of 30 days of an arbitrarily large one. Charging for written bytes
needs a weaker C6, and a refund that waits for the providers' checkpoints, because an owner would present an old one.

**Fix.** The price of the unearned allowance is held until two primaries report their last checkpoint. C6 now excludes used allowance. The tests are `deletion_pays_the_primaries_for_the_write_allowance_that_was_used_in_advance` and [a script](../../tests/known-bugs/fixed/known-refund-after-write-allowance.py).
[plan-changes.md](../plan-changes.md) has the options.
