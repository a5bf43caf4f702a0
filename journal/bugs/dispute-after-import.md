# `dispute` ignored the receipts of a replaced bucket

Status: fixed. Rank 2. Promises: B6, E2, P6.

**Found by** an independent model-run test of imports.

**Symptom.** After an import, `receipts` said that every write was saved, and `dispute` wrote no evidence.

**Cause.** Receipts are stored per bucket, and both commands opened only the profile's current one.

**Fix.** They cover each of the owner's first 1,024 buckets of which the store has receipts. SDK programs call
`Bucket::open_buckets_with_receipts`.

**Failed attempts.** None.

**Cost.** 1,024 lookups in the local store per command.

**Test.** `receipts_of_a_replaced_bucket_stay_listed`. It was not run without the fix; the reproduction script shows the
symptom on d96856e.
