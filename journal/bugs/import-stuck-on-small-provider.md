# An import chose a provider that could not hold it, on every retry

Status: fixed. Rank 3. Promises: B11, X8.

**Found by** an independent model-run test of imports.

**Symptom.** Each `import` exited 1, after the first had paid for a bucket.

**Cause.** Selection quoted only the initial plan, and a retry reused the empty bucket.

**Fix.** Selection quotes the import's quota, also for `--request`. A retry skips a bucket for which the ledger rejects
that purchase.

**Failed attempts.** None.

**Cost.** None.

**Test.** `import_selects_providers_that_can_hold_the_quota`. It was not run without the fix; the reproduction script
shows the symptom on d96856e.
