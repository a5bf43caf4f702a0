# `fund` refused a bucket whose capacity was sold again

Status: fixed. Rank 4. Promises: C5.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The renewal failed with advice to buy less.

**Cause.** After the grace period, an unchanged plan needed free capacity.

**Fix.** Only a larger quota does.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `bucket_is_renewed_after_its_capacity_was_sold_again`, which fails under version 2 of the rules.
