# A manager's refund makes the payer pay for the same days again

Status: fixed. Rank 2. Promises: C4.

**Found by** a new seeded test of the payer's default limit, on the state machine. It was not run on real processes.

**Symptom.** A manager buys a larger plan and is refunded after a price cut. The payer's renewals then cost 0.544 credits for 161 days, where it had
agreed to 0.483.

**Cause.** The payments of the payer and of all managers were one prepaid amount, from which each refund was subtracted.

**Fix.** Each manager has its own.

**Failed attempts.** None.

**Cost.** Version 3 of the rules, and one row for each bucket that a manager has paid for.

**Test.** `payer_without_a_monthly_limit_pays_at_most_its_initial_rate`. Seed 37 failed before the fix, and 15,400 seeds passed after it.
