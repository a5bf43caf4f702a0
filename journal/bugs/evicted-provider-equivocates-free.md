# An evicted provider could equivocate for free

Status: fixed. Rank 4. Promises: E12.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The report yielded no verdict.

**Cause.** Reports were ignored after any eviction.

**Fix.** They are ignored only after an eviction for equivocation.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `provider_that_a_challenge_has_evicted_loses_the_rest_of_its_stake_for_an_equivocation`, which fails under
version 2 of the rules.
