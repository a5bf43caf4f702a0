# Repeating an unconfirmed `append` restored its deleted entry

Status: fixed. Rank 2. Promises: W4, P3.

**Found by** a review of promise W4. The fix of [expired-append-blocks-same-bytes](expired-append-blocks-same-bytes.md) caused the first case.

**Symptom.** An `append` is saved but not confirmed. Its entry is deleted, and then collapsed or imported. The repeated `append` exits 0 with a second entry.

**Cause.** `find_write` took the absence of the blob's hash as proof that it was never saved. A collapse and an import both drop the hashes of deleted blobs.

**Fix.** If the searched range has such an entry, `append` exits 1, says that the write may have been saved and deleted, and forgets it. The next run appends.

**Failed attempts.** None.

**Cost.** That refusal also happens if the entry is another write's.

**Test.** `expired_write_that_may_be_collapsed_is_appended_again_only_after_a_refusal` and `retry_after_an_import_does_not_restore_a_deleted_entry`.
