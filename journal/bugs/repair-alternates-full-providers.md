# A repair alternated between two full providers

Status: fixed. Rank 3. Promises: M11, M12.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** It never tried the healthy one.

**Cause.** Only the latest failed destination was remembered.

**Fix.** The last 64 of an epoch are, and the one that failed longest ago is retried first.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `repair_tries_every_destination_before_it_repeats_one`, which fails under version 2 of the rules.
