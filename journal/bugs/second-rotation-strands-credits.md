# A second key rotation strands credits that reach the first key

Status: fixed. Rank 3. Promises: C11.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** After rotations from key A to B to C, somebody sends credits to A. `take-over` exits 1 for both B and C.

**Cause.** `take_over_account` required the sender to be the direct successor and also the current key.

**Fix.** The current key collects from any former key.

**Failed attempts.** None.

**Cost.** None.

**Test.** `each_successor_gets_the_credits_and_roles_and_the_retired_keys_lose_them`.
