# Early renewals used up the budget for sign-ups, and a small budget allowed no audit

Status: fixed. Rank 3. Found by two independent model-run tests.

**Symptom.** If a whole term did not fit, the first pass spent the day's budget on a bucket with 30 days left. `POST /sign-ups` then answered 402 until the next UTC day. With the guide's budget for under about 650 buckets, the daemon never audited.

**Cause.** Each job could take the whole budget, however long it could have waited. A sign-up and an audit also needed their worst case to fit: twice the median price, and 4 times the samples.

**Fix.** A renewal beyond the next day's budget stops once storage has taken 66% of the day's budget. Audits get 20%, divided among the day's slots, and check as many samples as that pays for. Urgent renewals and sign-ups may use everything.
A sign-up needs only the offered price; if no more fits, that price is its limit. With twice the buckets' daily cost as the budget, terms still grow by a third of a day each day.

**Rejected without being built.** Half of the budget for early renewals lets no term grow at that budget. A share of the remaining budget is used up by the hourly passes.

**Test.** `daemon_spends_a_short_budget_on_the_buckets_that_end_first`, `daemon_signs_up_users_once_for_callers_with_the_token_and_within_its_budget` and `daemon_audits_with_the_samples_that_a_fifth_of_its_budget_pays_for` fail without the fix. The original script passes.

**Cost.** With a short budget, terms grow more slowly, and audits detect less, which the log says.
