# An import left later writes in the bucket that the guide then deletes

Status: fixed. Rank 1. Promises: B2, B11.

**Found by** an independent model-run test of imports.

**Symptom.** `export`, a `put`, `import` and `delete-bucket` all exited 0, and the file was gone.

**Cause.** The import never compared the archive with the bucket that it replaced.

**Fix.** It copies the later entries to their sequence numbers, the last ones after the fence. It refuses before paying
if the bucket has other entries, has deleted archived blobs, or may have writes that cannot be read. `--roll-back` is
the consent to keep only the archive.

**Failed attempts.** Always copying would repeat the `rm` that a user wants to undo. Always refusing would make a busy
bucket impossible to import.

**Cost.** Later entries are downloaded twice, and a current bucket that is not the archive's own is read whole. An
import after the loss of all primaries needs `--roll-back`.

**Test.** `import_copies_later_writes_and_keeps_the_term_the_quota_and_the_manager`.
`only_a_rollback_undoes_a_deletion_or_discards_another_history` covers the refusals. It was not run without the fix; the
reproduction script shows the symptom on d96856e.
