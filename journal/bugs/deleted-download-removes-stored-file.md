# A deleted single-file download makes the directory's first `put` remove the stored file

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the import and file fixes.

**Symptom.** The user downloads one file into a directory and deletes it. The directory's first `put`, or its first `sync` after a rollback
has recovered the file, removes it from the bucket.

**Cause.** The fix of deleted-single-file-target-returns also served the put state, and took bases of other logs.

**Fix.** It does neither.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::deleted_target_of_get_causes_no_removal_in_a_put_or_after_an_import`.
