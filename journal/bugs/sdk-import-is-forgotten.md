# After an SDK import, recovery selects the bucket from before the first release's import

Status: open. Rank 2. Promises: P5, X10, U1. No fault. By the diff, a regression of 17a99da; not run on its parent.

**Found by** an independent model-run test of upgrades.

**Symptom.** Under 678d78e the owner imports (bucket 1) and stores more files. After the upgrade, recovery correctly selects bucket 1. A
program calls `import_archive` with default options on an archive of bucket 1, and gets bucket 2. `find_current_bucket_index` and `init
--recover` now return **bucket 0** with exit 0. It lacks every file since the first import and accepts writes, so the devices split. It
needs an owner who has not run the second release's upgrade step `bucketlog switch`, which an SDK program's users have no reason to know.
The CLI's import is not affected.

**Cause.** `inspect_predecessor` in `bucketlog-client/src/archive/import.rs` now calls `resolve_lineage(0)` in place of
`resolve_owner_lineage`, which does not see an import of version 1, so 0 -> 1 is not recorded. The import raises the generations of 1 and 2,
and `may_be_unrecorded_import` then excludes both for good.

**Fix.** None yet. Such a bucket 1 cannot be told from an application's independent bucket, and following the owner's lineage fenced that
application's bucket 0.

**Failed attempts.** None.

**Cost.** None.

**Test.** [An expected failure](../../tests/known-bugs/2-import/sdk-import-is-forgotten.py).
