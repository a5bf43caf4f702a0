# An owner could raise its payer's monthly cost

Status: fixed. Rank 1. Promises: C4.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** After the owner raised an expired bucket's plan, the company's renewal paid 150,000 times the agreed price.

**Cause.** A purchase that cost nothing returned before it stored the payer's terms, so they were later derived from the
changed agreement.

**Fix.** Every purchase that changes an agreement stores them. One that buys and refunds nothing changes nothing.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `owners_larger_plan_for_an_expired_bucket_does_not_raise_the_payers_cost`. Without the fix, the payer paid
five times as much.
