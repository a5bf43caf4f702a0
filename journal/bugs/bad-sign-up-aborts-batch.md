# One invalid sign-up aborted the batch

Status: fixed. Rank 4. Promises: C10.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** No user got its delegation.

**Cause.** The ledger rejected the oversized delegation's whole transaction.

**Fix.** Each request is checked first, and fails alone.

**Failed attempts.** None.

**Cost.** None.

**Test.** `invalid_sign_up_fails_alone_and_a_repeated_one_is_free`.
