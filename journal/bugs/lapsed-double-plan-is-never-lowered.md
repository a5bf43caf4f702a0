# A lapsed plan of twice the payer's was never lowered

**Found by** an independent model-run test.

**Symptom.** The bucket was read-only for 65% of the time.

**Cause.** The reduction required used grace periods, and the renewals restored as many as they used.

**Fix.** That condition is gone. See [lapsed plans](../lapsed-plans.md).

**Cost.** It changes the ledger's rules, from version 5, and adds no request.

**Test.** `bucket_that_fits_the_payers_plan_stays_writable_whatever_plans_its_owner_buys` (60 seeds of 330 days).

The original script now ends in a timeout of its setup, which waits for an unpaid bucket. A variant that records each state showed why: in 1,019 samples over 45 s the bucket was never unpaid,
and its plan was lowered after 10 s, within a billing period of the end of the user's term.
