# The daemon renewed the most urgent bucket last

**Found by** an independent model-run test.

**Symptom.** Buckets with 7 days left got the budget, and one with 20 s left was pruned.

**Cause.** There were two tiers of urgency, each in the order of IDs.

**Fix.** See [renewals by a common date](../renewal-order.md).

**Cost.** A pass whose budget is short takes about 11 more quotes of the due buckets.

**Test.** `budget_of_twice_the_daily_cost_lets_no_bucket_lapse` (100 seeds) and `daemon_spends_a_short_budget_on_the_buckets_that_end_first`.
