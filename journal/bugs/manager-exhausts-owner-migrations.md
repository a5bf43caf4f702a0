# A manager could use up its owner's migrations

Status: fixed. Rank 4. Promises: B11, C9.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** After 256 moves by the manager, the owner had to wait for 6 hours.

**Cause.** Both used one allowance.

**Fix.** Each has its own.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `manager_does_not_use_up_the_owners_migrations`, which fails under version 2 of the rules.
