# The payer of a small plan restarts a large plan's grace period

Status: fixed. Rank 4. Promises: none.

**Found by** a review of [the minimum term of a late renewal](grace-period-restarts-for-one-period.md).

**Symptom.** An owner's second account creates the bucket, and the owner buys a plan of 10 times the cost. The second account's renewal at the end
of the grace period keeps the bucket for another one, for a tenth of its price. The owner's own renewal pays over half.

**Cause.** `limit_payment` shortens the term to what the payer's monthly limit buys, also below the minimum term.

**First analysis.** No fix that keeps the promises. The ledger cannot tell the second account from a company whose user has raised the plan. Charging the minimum
breaks C4, and shortening the grace period or rejecting the renewal breaks C5.

**Failed attempts.** Rejecting a renewal that buys less than the used grace period also rejected an honest company's monthly renewal, after
which its user's bucket could be pruned. `payers_monthly_renewals_keep_a_bucket_whose_owner_has_raised_the_plan` fails with it.

**Fix.** A shortened renewal restores only as much grace as it buys, and lowers the plan to the payer's. The test is `payer_of_a_small_plan_does_not_restart_the_grace_period_of_a_full_large_one`.
[plan-changes.md](../plan-changes.md) has the options.
