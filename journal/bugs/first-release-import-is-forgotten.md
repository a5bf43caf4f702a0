# After an upgrade from the first release, `init --recover` and `switch` select the bucket from before an import

Status: fixed. Rank 1. Promises: P5, U1, W2.

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** Under 678d78e the owner imports an archive and goes on storing files in bucket 1. After the upgrade, `init --recover` exits 0 with bucket 0, and lists none of the files since the import.
The changelog's step "If you have used `import`, run `bucketlog switch` once" also moves the working profile from bucket 1 back to bucket 0, without a warning. Devices then write to different buckets. It takes no fault.
Both released programs recover bucket 1. By the code, a user who upgraded to d96856e without running `switch` is affected too.

**Cause.** The first release names no successor: its current bucket is the last complete one. `find_current_bucket_index` and `resolve_lineage` in `bucketlog-client/src/successor.rs` now start at bucket 0, and
look for unrecorded imports only if that bucket cannot be read. The remaining remedy, `switch --bucket-index 1`, gives bucket 1 the outdated grants of bucket 0, which restored a revoked key in a separate run. By the code, a new `import` replaces bucket 0 and leaves bucket 1 writable.

**Fix.** While the ledger has no replacement step for the bucket, recovery looks for later complete imports, and selects the last if devices have written to it or it is no shorter, and
otherwise [asks](first-release-restore-is-undone.md). A plain `switch` records that on the ledger, which makes the earlier buckets read-only.

**Failed attempts.** None.

**Cost.** Recovery makes two more ledger requests, and inspects each later bucket.

**Test.** `last_import_of_the_first_release_is_current_although_no_log_names_it` failed without the fix.
