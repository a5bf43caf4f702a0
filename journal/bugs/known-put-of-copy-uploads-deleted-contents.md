# After a `put` of a copy, `sync` uploads contents that `rm` has deleted

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** The deleted contents were stored as `secret (conflict local)`.

**Cause.** A directory without bases may be a backup, so a file that equals a discarded version was kept as a conflict copy, which the next pass uploads.

**Fix.** Such a file goes to `.bucketlog-kept`, also in a real backup.

**Cost.** None.

**Test.** `turns::directory_cases::directory_without_bases_uploads_no_deleted_contents`.
