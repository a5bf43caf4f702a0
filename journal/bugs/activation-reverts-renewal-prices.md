# An activation reverted the prices of a renewal

Status: fixed. Rank 3. Promises: C3.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A term of 360 days that was bought during a migration shrank to 120.

**Cause.** The continuing primaries' prices were copied when the migration opened.

**Fix.** They keep their current prices at the activation.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `activation_keeps_the_prices_of_a_term_that_was_bought_during_the_migration`, which fails under version 2 of
the rules.
