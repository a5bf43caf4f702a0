# A lowered plan stayed unpaid for a part of each billing period

**Found by** an independent model-run test.

**Symptom.** Each renewal bought only the current period.

**Cause.** The larger plan had consumed the payer's whole prepayment, which still counted against its limit.

**Fix.** While a bucket costs more than the limit, a renewal keeps a reserve. See [lapsed plans](../lapsed-plans.md).

**Cost.** Under version 5 of the rules, a renewal can leave up to a fifth of the requested term unspent.

**Test.** `bucket_that_fits_the_payers_plan_stays_writable_whatever_plans_its_owner_buys` (60 seeds of 330 days). `term_recovers_after_a_long_stay_at_higher_prices` covers a move.
