# One failed `open` made `export` delete the complete archive of a replaced bucket

Status: fixed. Rank 1. Promises: X5. A regression of the fix that discards a replaced bucket's partial file.

**Found by** an independent model-run test of the import fixes.

**Symptom.** `FILE` is the archive of a replaced bucket, and one `open` of it fails with `EIO`. `export FILE` exits 0 and replaces it.

**Cause.** `FILE` and `FILE.partial` were checked in one call. A comparison of files told their errors apart, and its failure meant the latter.

**Fix.** `FILE` is checked in a call of its own. The comparison is deleted.

**Failed attempts.** None.

**Cost.** None.

**Test.** `failed_open_does_not_let_an_export_replace_the_archive_of_a_replaced_bucket` failed without the fix. The finder's script passes.
