# `import` exceeded `--max-cost`, and reported 0 credits

**Found by** an independent model-run test.

**Symptom.** With `--max-cost 0.001` it paid about 5 credits.

**Cause.** Only the purchase after the bucket's creation was bounded and counted.

**Fix.** `create_bucket_within_limit` quotes the creation, has the ledger enforce the quoted prices, and returns the cost.

**Cost.** `ImportOptions::max_cost` and `Imported::cost` now include the creation. A limit between the two payments still leaves an empty bucket, which the next import uses.

**Test.** `user_pays_for_an_import_only_after_leaving_the_company_and_within_the_limit`.
