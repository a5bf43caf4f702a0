# One billing period buys a whole new grace period

Status: fixed. Rank 4. Promises: none.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** An owner runs `fund --term 1s` shortly before each grace period ends. Providers must keep the bucket for another 30
days, for 1/720 of the price by default.

**Cause.** A term starts at the current period, and any term has a full grace period.

**Fix.** A renewal in the grace period buys at least as many periods as have passed since the term ended, up to 30 days.

**Failed attempts.** Counting from the end of a term that the owner had shortened raised what the payer paid.

**Cost.** A late renewal can cost more than its `--term`; `--dry-run` and `--max-cost` show and bound that. The payer's monthly
limit still comes first, so an owner whose second account is the payer of a smaller plan [can renew for less](second-payer-restarts-grace-period.md).

**Test.** `renewal_in_the_grace_period_buys_as_many_days_as_it_has_used`.
