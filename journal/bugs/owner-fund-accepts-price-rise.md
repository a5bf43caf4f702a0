# An owner's `fund` paid for a price rise without consent

Status: fixed. Rank 3. Promises: C3.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** One more day cost 9 credits instead of 0.0014.

**Cause.** An owner that is not the payer had no default limit.

**Fix.** Its limit defaults to the agreed prices.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `owners_renewal_pays_for_a_price_rise_only_within_its_limit`, which fails under version 2 of the rules.
