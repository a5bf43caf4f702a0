# Restoring a deleted bucket through the SDK replaces the owner's other, unrelated bucket

Status: fixed. Rank 2. Promises: X7, X10, B11.

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** An SDK owner has two independent buckets, from `create_bucket(owner, 0, ..)` and `create_bucket(owner, 1, ..)`. It deletes bucket 0 and imports that bucket's archive. The default options fail with `ImportConflict`
about bucket 1. With `is_rollback`, the only way left, the import replaces **bucket 1**: its appends are refused, and its handles are referred to the new bucket, which has none of its entries.
The data stays readable in bucket 1, but `replaced_index` names that as the old bucket to delete.

**Cause.** `resolve_lineage` in `bucketlog-client/src/successor.rs` takes the only non-empty bucket of generation 0 for the successor of a closed one. `may_be_unrecorded_import` never checks that its first entry is an import's
(`WRITE_ID_TAG`). By the code, a bucket 0 without a majority gives `AmbiguousSuccessor` for the same reason, and `record_lineage` then marks every other bucket of the owner as replaced. Not run on d96856e.

**Fix.** A bucket counts as an unrecorded import only if its first entry has an import's write ID, or is collapsed. An SDK import also ignores such a bucket if the first blob that both have at one
sequence number differs from the archive's.

**Failed attempts.** None.

**Cost.** An import of an empty archive by an earlier release has no such entry. If its predecessor is deleted, recovery needs `--bucket-index`. Until the restore, `follow_successors` still takes an independent bucket whose first entry is collapsed for the successor.

**Test.** `restore_of_a_deleted_bucket_leaves_an_independent_one_alone` and `restore_of_a_deleted_bucket_leaves_an_import_of_other_contents_alone` failed without the fix.
