# An independent bucket whose start is collapsed becomes the successor of a healthy bucket 0

Status: fixed. Rank 2. Promises: X7, X10. It is new in c90b38f.

**Found by** an independent model-run test of the fixes in c90b38f.

**Symptom.** An SDK owner has two independent buckets from `create_bucket(owner, 0, ..)` and `create_bucket(owner, 1, ..)`. It deletes the first 45 entries of bucket 1, and the primaries collapse them, as they do
after 7 days. `find_current_bucket_index` now returns 1. An `import_archive` of bucket 1's archive with default options reports only `replaced_index` 1, but also records on the ledger that bucket 1 has replaced
**bucket 0**. Appends to bucket 0 are refused as `Unauthorized`, and its handles are referred to a bucket with none of its entries. It takes no fault. If entry 0 is kept, nothing of this happens.

**Cause.** `may_start_with_import` (`bucketlog-client/src/archive/import_copy.rs`) takes a collapsed first entry for an import's. `restore-replaces-independent-bucket.md` admits that for a deleted bucket 0, but the
same commit's `resolve_owner_lineage` (`successor.rs`) applies it to a healthy one, and `inspect_predecessor` passes that lineage to `record_lineage`. By the code, a plain `switch` does the same, and
`switch_bucket(owner, 0)` marks any independent bucket that is unreachable at that moment as replaced, because `may_be_unrecorded_import` takes a timeout for "yes". Not run on d96856e.

**Fix.** An import of one bucket follows only the successors that the ledger or a log names. The search for the first release's imports remains in the calls about the owner as a whole: `find_current_bucket_index`, `switch_bucket` and the CLI. The first of them returned the last bucket that is not empty in both releases too.

**Failed attempts.** None.

**Cost.** An SDK owner who imported with the first release calls `record_successors` once before importing again. Those calls still take an independent bucket whose first entry is collapsed for an import.

**Test.** `import_of_one_bucket_leaves_bucket_0_alone_whatever_its_first_entry_is` failed without the fix.
