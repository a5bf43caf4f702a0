# A sign-up request chooses the prices that the company pays

Status: open. Rank 3. Promises: C4.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A user names providers at `max_price` in `init --request --providers`. `create-buckets` and `renew` then pay 214
times the median price without a warning.

**Cause.** `add_initial_agreement` records the offers that the owner chose as prices accepted by the payer, and `create-buckets`
has no cost limit.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/sign-up-sets-payer-price.py).
