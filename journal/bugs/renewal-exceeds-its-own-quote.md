# A purchase of a larger plan fails if a billing period ends after its quote

Status: fixed. Rank 4. Promises: C3.

**Found by** the project's tests, as a rare failure under load.

**Symptom.** `account renew --quota 1MB` exits 1 with "costs 0.000000093 credits, more than its max_cost of 0", although no limit was passed.

**Cause.** The minimum term of a larger plan counts from the purchase. The SDK allowed for that only if the quote's cost was positive, and its term
longer than requested.

**Fix.** Every quote that changes a bucket has the margin, within `--max-cost`.

**Failed attempts.** None.

**Cost.** With `--max-cost` and over 1,024 buckets the earlier condition still applies, because
[margins would use up the limit](renew-limit-fails-last-buckets.md). Such a bucket can still be rejected, and a repeat renews it.

**Test.** `free_change_of_a_plan_may_cost_the_period_that_begins_after_its_quote`. It was first run without the fix afterwards, and fails with a margin of 0.
