# `delete-bucket` needs no `--current` for a bucket that d96856e imported from another network

Status: fixed. Rank 2. Promises: X10, docs/reference/cli.md ("After an import or a switch, the current bucket needs `--current`"). A remaining trigger
of `upgraded-current-bucket-is-unprotected` (17a99da).

**Found by** an independent model-run test of upgrades.

**Symptom.** Under d96856e the owner moves to another network, where the bucket has the same ID. After the upgrade and further writes, it
repeats the `import` (`is_repeated`) and deletes the archive's bucket ID without changing `--network`. That exits 0 and deletes the current
bucket. If the new release ran the first import, it is refused.

**Cause.** `is_current_after_import` in `bucketlog/src/commands/market/delegation.rs` takes `state.generation == 0 && has_index(0)` for
"never imported", without reading entry 0.

**Fix.** `delete-bucket` reads entry 0 of such a bucket.

**Failed attempts.** None.

**Cost.** Deleting a first bucket without a majority waits 10 s.

**Test.** `first_bucket_that_an_earlier_release_imported_is_protected` failed without the fix.
