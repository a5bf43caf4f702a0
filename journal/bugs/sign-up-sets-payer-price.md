# A sign-up request chooses the prices that the company pays

Status: fixed. Rank 3. Promises: C4.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A user names providers at `max_price` in `init --request --providers`. `create-buckets` and `renew` then pay 214
times the median price without a warning.

**Cause.** `add_initial_agreement` records the offers that the owner chose as prices accepted by the payer, and `create-buckets`
has no cost limit.

**Fix.** `create-buckets` and `sign_up_users` send a limit, which the ledger applies to each new bucket. It is twice the cost at
the median price, or `--max-monthly-cost`.

**Failed attempts.** None.

**Cost.** One new ledger operation. A company that accepts expensive providers must pass the option.

**Test.** `sign_up_at_expensive_providers_needs_the_payers_consent`.
