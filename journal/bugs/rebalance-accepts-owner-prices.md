# A rebalance accepted the prices of primaries that the owner chose

Status: fixed. Rank 3. Promises: C4.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The next renewal cost 200 times as much.

**Cause.** A payer's migration accepted all three prices.

**Fix.** It accepts only those of the joining primaries.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `payers_migration_accepts_only_the_prices_of_the_joining_primaries`, which fails under version 2 of the rules.
