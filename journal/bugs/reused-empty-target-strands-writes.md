# `import` stranded the writes of a failed import's empty bucket that d96856e had filled

Status: fixed. Rank 1. Promises: X10, Decision 2.

**Found by** an independent model-run test of the import fixes.

**Symptom.** An import stops at its cost, and d96856e imports into that empty bucket. Once the bucket has lost its majority, an `import`
without `--roll-back` drops its writes. The test also showed that `delete-bucket` needed no `--current`.

**Cause.** The ledger marks the bucket as unfinished forever, and the client took that as proof that no device uses it.

**Fix.** An unavailable bucket is checked whatever its mark is. For a marked bucket without a source, the log decides whether the import is
complete. The first step that records the lineage removes the mark.

**Failed attempts.** None.

**Cost.** If the first import on a network loses its primaries, the next one needs `--roll-back`.

**Test.** `empty_target_that_an_earlier_release_has_filled_is_the_current_bucket` and
`unavailable_bucket_of_an_unfinished_first_import_is_replaced_only_by_a_rollback` failed without the fix. The finder's script passes.

**Fixture.** The script needed a released program. `each_stored_lineage_has_the_same_current_bucket_before_and_after_it_is_recorded` replaces it.
