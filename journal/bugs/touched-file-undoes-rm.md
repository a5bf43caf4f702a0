# After `put`, `touch` and `rm`, `sync` uploads the deleted file again

Status: fixed. Rank 1. Promises: F4, F19.

**Found by** an independent model-run test of the clients.

**Symptom.** `put Documents`; `touch` a file; `rm` it; `sync Documents Documents` uploads it and exits 0.

**Cause.** A lost base was recovered only from a version with the file's modification time.

**Fix.** Equal contents suffice for the version of the last pass, and for a later one that is removed. Since such a file may also be new,
it stays in place and is listed in `skipped`.

**Failed attempts.** None.

**Cost.** A new file with those contents needs a `put`.

**Test.** `sources::sync_does_not_upload_a_deleted_file_with_a_new_time`.
