# Small entries make a scrub pass exceed `scrub_interval`

Status: fixed. Rank 4. Promises: O3.

**Found by** an independent model-run test of the store.

**Symptom.** With 20,000 blobs of 100 bytes, a pass takes about 10 intervals by calculation. Damage stays undetected meanwhile,
and a challenge that reaches it slashes the provider.

**Cause.** `scrub_store` derives its budget from the journal's size, but `scrub_bucket` charges at least 4,096 bytes per entry.

**Fix.** The budget comes from `count_scrub_bytes`, which uses the units that a step charges, and from the interval less the
pause after a pass. A bucket is charged once for each pass, and no longer for each step.

**Failed attempts.** None.

**Cost.** A store of small entries is read faster. Collapsed entries count toward the budget within a bound, so a pass can
end early.

**Test.** `scrub_pass_over_small_entries_takes_the_steps_that_its_size_predicts`.
