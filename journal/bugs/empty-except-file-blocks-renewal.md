# An empty `--except` file blocked a renewal

Status: fixed. Rank 4. Promises: C10.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** No bucket was renewed.

**Cause.** Every list had to have an item.

**Fix.** This one may be empty.

**Failed attempts.** None.

**Cost.** None.

**Test.** `successor_takes_over_from_a_leaked_key_while_the_users_are_offline`.
