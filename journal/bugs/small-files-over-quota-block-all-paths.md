# Small files over the quota blocked every upload

Status: fixed. Rank 3. Promises: F12.

**Found by** an independent model-run test of the file commands.

**Symptom.** Their packs filled the bucket, and no file was stored.

**Cause.** Only large files were checked against the free space, and their record never.

**Fix.** All files and their metadata are budgeted, smallest first.

**Cost.** Uploads of several files over 64 KiB ask the ledger, and wait up to 3 s during its outage.

**Test.** `small_files_over_the_quota_stop_no_edit`, which fails without the fix.
