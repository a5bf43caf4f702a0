# A lapsed plan of twice the payer's was never lowered

**Found by** an independent model-run test.

**Symptom.** The bucket was read-only for 65% of the time.

**Cause.** The reduction required used grace periods, and the renewals restored as many as they used.

**Fix.** That condition is gone. See [lapsed plans](../lapsed-plans.md).

**Cost.** It changes the ledger's rules, from version 5, and adds no request.

**Test.** `bucket_that_fits_the_payers_plan_stays_writable_whatever_plans_its_owner_buys` (60 seeds of 330 days).
