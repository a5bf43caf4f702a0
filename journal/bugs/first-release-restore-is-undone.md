# After an upgrade, `switch` and `init --recover` undo a restore that the first release made

Status: fixed. Rank 2. Promises: P5, U1, X10. It is a remaining trigger of `first-release-import-is-forgotten`.

**Found by** an independent model-run test of the fixes in c90b38f.

**Symptom.** Under 678d78e the owner exports, removes a file by mistake, and restores it with `import`. It stores nothing further before the upgrade.
The upgraded profile lists the restored file, but `init --recover` exits 0 with bucket 0, which lacks it. The changelog's `bucketlog switch` then moves the working
profile back to bucket 0 too, with no warning. It takes no fault. 678d78e recovers bucket 1. Bucket 1 keeps the file, but nothing points to it.

**Cause.** `resolve_owner_lineage` in `bucketlog-client/src/successor.rs` accepts an unrecorded import only if `is_import_in_use`: it has a device's write, or is no shorter than
bucket 0. A restore of an earlier archive is always shorter. `Some(false)` then silently selects bucket 0, and `switch_bucket` in `commands/switch.rs` ignores the profile's own index.
By the code, the answer flips once a profile that is still on bucket 1 writes, which strands what recovered devices wrote to bucket 0 meanwhile. Not run on d96856e.

**Fix.** The logs are the same as after an import that `d96856e` abandoned before its last step, where the earlier bucket is the right one. Recovery and `switch` therefore exit 4 and ask for `--bucket-index`. A switch to such a bucket copies no grants, because they may be outdated.

**Failed attempts.** None.

**Cost.** The owner has to choose once. The script that showed it expects the import to be selected, and so still fails.

**Test.** `unused_import_that_is_shorter_than_its_source_needs_a_choice_and_is_then_protected` failed without the fix.
