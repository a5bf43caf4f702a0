# A repeated `import --request` left an empty bucket that was renewed

**Found by** an independent model-run test.

**Symptom.** The company paid for two buckets, and the import used one.

**Cause.** Each request named the next unused index.

**Fix.** `find_request_target` names the bucket of the earlier request while that is empty and reachable. A request that no import follows still leaves its bucket.

**Cost.** A request reads the state and the head of the previous bucket. That was not measured.

**Test.** `repeated_import_request_names_the_same_bucket_and_costs_nothing`.
