# The documented restore deleted the only bucket if its import was refused

Status: fixed. Rank 1. Promises: Decision 1.

**Found by** an independent model-run test of the operator's tools, from reading the code. The test below reproduced it.

**Symptom.** A company creates the bucket of a user's first import, and `import` exits 1 before its first ledger step. The guide's next
command, `delete-bucket $OLD`, deletes the current bucket with every write after the export.

**Cause.** Bucket 0 needed `--current` only once it had taken part in a replacement, and the guide did not check the import's exit code.

**Fix.** It also needs the option while the owner's last bucket is another, open one without a complete import. The guide deletes only
after a successful import, because without that bucket nothing tells the command from an intended deletion.

**Failed attempts.** None.

**Cost.** An application with a further, independent bucket needs `--current` to delete bucket 0.

**Test.** `first_bucket_is_not_deleted_after_its_requested_import_is_refused` failed without the fix.
