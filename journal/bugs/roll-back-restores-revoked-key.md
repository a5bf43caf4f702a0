# `import --roll-back` restores a revoked key after a restore under the first release

Status: fixed. Rank 1. Promises: X9, A2, A5, U1. No fault. A remaining trigger of `first-release-restore-is-undone` (17a99da).

**Found by** an independent model-run test of upgrades.

**Symptom.** Under 678d78e a guest damages the bucket, and the owner imports an earlier archive (bucket 1) and revokes the guest. After the
upgrade `grants` shows no guest. The owner exports bucket 1, and runs `import --roll-back` on that archive, which contains the revocation.
It exits 0 with no warning. The revoked key is a writer of bucket 2, and downloads and decrypts a file that is stored afterwards. The
changelog's plain `switch` does not prevent it, because it exits 4 in this state; `switch --bucket-index 1` does.

**Cause.** `inspect_predecessor` in `bucketlog-client/src/archive/import.rs` skips `get_unambiguous_index` for a rollback, so the source is
bucket 0 with `candidate_indexes = [1]`. `finish_import` copies that source's grants. 17a99da added the `candidate_indexes.is_empty()`
filter only to `switch_bucket`; `copy_delegation` has it too.

**Fix.** The fenced source itself has no grants while a candidate may have replaced it, so `import` and `switch` share the rule.

**Failed attempts.** None.

**Cost.** The owner grants access again to the keys that the import lists.

**Test.** `rollback_takes_no_grants_from_a_bucket_that_may_be_replaced` failed without the fix.
