# An account whose successor had taken over another could never rotate its key

Status: fixed. Rank 4. Promises: C11.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Both the takeover and a new successor were rejected.

**Cause.** Naming a successor was final.

**Fix.** A successor that can no longer take over can be replaced.

**Failed attempts.** Rejected: reserving named keys lets strangers block a successor.

**Cost.** Version 3 of the rules.

**Test.** `successor_that_has_taken_over_another_account_can_be_replaced`.
