# While all providers are offline, a sign-up is rejected as too expensive

Status: open. Rank 4. Found by an independent model-run check of a record of clients' requests. By reading, release 0.4 has it too.

**Symptom.** Just after the ledger had resumed, `account create-buckets` exited 1: the bucket "would cost 3.07 credits a month, above the limit of 0". Nothing was paid.

**Cause.** `get_default_sign_up_limit` takes the median price of the providers that can take the plan, and 0 if there are none.

**Not attempted.** It should fail as unavailable in that case.

**Test.** [An expected failure](../../tests/known-bugs/4-rules/sign-up-limit-is-zero-without-providers.py).
