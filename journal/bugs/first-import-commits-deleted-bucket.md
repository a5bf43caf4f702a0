# The first import on a network could commit a bucket that was just deleted

Status: fixed. Rank 2. Promises: X7.

**Found by** reading the code, and reproduced on the ledger's state machine only.

**Symptom.** `delete-bucket` deletes the unfinished import, whose commit then succeeds.

**Cause.** The ledger checked that a target is open only if it differs from the source.

**Fix.** It checks an import in place too.

**Failed attempts.** None.

**Cost.** None.

**Test.** `first_import_does_not_commit_its_deleted_bucket` failed without the fix.
