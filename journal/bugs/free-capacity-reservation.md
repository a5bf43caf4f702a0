# A larger plan reserved capacity without a payment

Status: fixed. Rank 1. Promises: C12.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** An owner without credits raised an expired bucket's quota to 4 TiB, and paying customers were refused.

**Cause.** The grace period reserves the plan, however briefly that was paid for.

**Fix.** A purchase of a larger plan extends the term to at least 30 days, or the grace period if that is shorter.

**Failed attempts.** Rejected: a minimum of one billing period still buys 30 days for the price of an hour.

**Cost.** Version 3 of the rules. A raise late in a term costs up to 30 days of the new plan. Buying a
large plan at providers that charge nothing, and migrating it, needed [a second fix](free-providers-reserve-capacity.md).

**Test.** `larger_plan_is_paid_for_at_least_30_days`. Without the fix, the owner's raise succeeded.
