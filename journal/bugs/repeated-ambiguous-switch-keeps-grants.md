# A killed and repeated ambiguous `switch` kept grants that may be revoked

Status: fixed. Rank 2. Promises: X9, C9. A remaining trigger of [ambiguous-switch-keeps-grants](ambiguous-switch-keeps-grants.md).

**Found by** reading the code, and reproduced with the test below.

**Symptom.** The repeated `switch --bucket-index` keeps or copies the grants of a bucket that an earlier release may have replaced.

**Cause.** The first step records the candidates on the ledger, which ends the ambiguity. The grants were removed later.

**Fix.** The grants and the manager are removed first. If the primaries do not answer, the ledger marks the grants as outdated.

**Failed attempts.** None.

**Cost.** A new ledger step. An ambiguous switch or rollback that fails has still removed the grants, and its repetition does not warn of
that. It waits up to 10 s longer for a lost bucket.

**Test.** Both `repeated_choice_of_*` tests failed without the fix.
