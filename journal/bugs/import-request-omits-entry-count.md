# A request bought too few writes for an archive with many entries

Status: fixed. Rank 4. Promises: B11, X7.

**Found by** an independent model-run test of imports.

**Symptom.** After the payer had served the request, `import` still needed credits.

**Cause.** The request stated only the archive's bytes.

**Fix.** Its quota is at least half of the required write allowance, of which the payer buys twice the quota. The
reproduction also needs `--term`, because its old bucket is prepaid for a year.

**Failed attempts.** None.

**Cost.** Such a request asks for more quota than the blobs need.

**Test.** `request_for_many_small_entries_buys_their_write_allowance`, which fails if the request states only the bytes.
