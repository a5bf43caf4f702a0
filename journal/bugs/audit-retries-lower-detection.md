# An audit that repeats itself misses a loss three times as often

Status: fixed. Rank 2. Promises: E17.

**Found by** a model-run review of [the fix for fetches](audit-misses-unrecorded-fetches.md), as a lead.

**Symptom.** A primary that has lost 1% repairs the blobs that an audit hits, which makes the audit start again. One of three attempts then misses the
loss, and passes, with a calculated probability of 1.7%.

**Cause.** Each attempt drew 512 samples, which miss it with 0.58%.

**Fix.** Each further attempt draws twice as many. The total is below 0.59%.

**Failed attempts.** None.

**Cost.** A repeated audit downloads up to 7 times the samples, instead of 3 times.

**Test.** `audit_doubles_the_samples_of_a_primary_that_has_fetched_a_blob`. The rate itself was not measured.
