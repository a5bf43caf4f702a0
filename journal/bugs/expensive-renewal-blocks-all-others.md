# One renewal above the budget stopped all others

**Found by** an independent model-run test.

**Symptom.** Five small buckets were pruned while the budget stayed unused.

**Cause.** The pass ended at the first bucket whose whole term did not fit.

**Fix.** See [renewals by a common date](../renewal-order.md).

**Cost.** A pass whose budget is short takes about 11 more quotes of the due buckets.

**Test.** `budget_of_twice_the_daily_cost_lets_no_bucket_lapse` (100 seeds) and `daemon_spends_a_short_budget_on_the_buckets_that_end_first`.
