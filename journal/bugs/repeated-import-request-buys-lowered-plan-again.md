# A repeated request bought a lowered plan again

**Found by** an independent model-run test.

**Symptom.** After `account fund --lower`, submitting the old file restored 50 GiB.

**Cause.** Each submission compared the request with the bucket's current plan.

**Fix.** A request buys nothing for a committed import, and no plan after the first epoch.

**Cost.** A repeated request takes one more query of the ledger. That was not measured.

**Test.** `repeated_import_request_names_the_same_bucket_and_costs_nothing`.
