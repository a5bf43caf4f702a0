# After an SDK import, recovery selects the bucket from before the first release's import

Status: fixed. Rank 2. Promises: P5, X10, U1. No fault. By the diff, a regression of 17a99da; not run on its parent.

**Found by** an independent model-run test of upgrades.

**Symptom.** Under 678d78e the owner imports (bucket 1) and stores more files. After the upgrade, recovery correctly selects bucket 1. A
program calls `import_archive` with default options on an archive of bucket 1, and gets bucket 2. `find_current_bucket_index` and `init
--recover` now return **bucket 0** with exit 0. It lacks every file since the first import and accepts writes, so the devices split. It
needs an owner who has not run the second release's upgrade step `bucketlog switch`, which an SDK program's users have no reason to know.
The CLI's import is not affected.

**Cause.** `inspect_predecessor` in `bucketlog-client/src/archive/import.rs` now calls `resolve_lineage(0)` in place of
`resolve_owner_lineage`, which does not see an import of version 1, so 0 -> 1 is not recorded. The import raises the generations of 1 and 2,
and `may_be_unrecorded_import` then excludes both for good.

**Fix.** Before the first step of a bucket that counts as an earlier release's import, the client marks it on the ledger, and a commit
passes the mark on. Recovery accepts a marked bucket at any generation, so it selects bucket 2, and bucket 0 is not fenced. An SDK import of
bucket 0's archive had the opposite fault: it replaced bucket 0, and recovery lost bucket 1's writes. It now replaces bucket 1 if that has
the archive's first common blob.

**Failed attempts.** Following the owner's lineage in every import [fenced an application's independent bucket
0](collapsed-bucket-replaces-bucket-0.md).

**Cost.** One ledger transaction. The first SDK import of a bucket inspects the owner's later buckets.

**Test.** `import_keeps_recovery_on_the_lineage_of_the_first_release` failed in both cases without the fix. The script that showed it
passes.

**Fixture.** The script needed a released program. `import_continues_a_stored_lineage_that_is_not_recorded` replaces it.
