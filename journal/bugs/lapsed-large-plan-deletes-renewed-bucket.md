# A small bucket was deleted after its owner's large plan had ended

**Found by** an independent model-run test.

**Symptom.** The owner bought 2 TiB once. The daemon then paid nothing and lowered nothing, and the bucket was pruned.

**Cause.** A renewal requested the reduction only if it bought a billing period of the large plan, which the payer's limit did not afford.

**Fix.** It requests it whenever only the payer's credits remain, also if it buys nothing. See [lapsed plans](../lapsed-plans.md).

**Cost.** It changes the ledger's rules, from version 5, and adds no request.

**Test.** `bucket_that_fits_the_payers_plan_stays_writable_whatever_plans_its_owner_buys` (60 seeds of 330 days).
