# Providers that registered for free stalled the ledger during a repair

Status: fixed. Rank 1. Promises: I5, W5, M12.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** With 250 of them, each repair step took 20 s, and appends failed.

**Cause.** For each bucket, the repair tried every active provider, and searched all providers again after each refusal.

**Fix.** The staked providers' offers are loaded once per command and filtered in memory. Only providers that hold a
bucket count toward the median activity and the limit on demotions.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `repair_step_reads_each_provider_without_a_stake_once` counts store reads. Without the fix they grew with the
product of buckets and providers.
