# An I/O error in one `DiskStore` copy disables the profile

Status: fixed. Rank 4. Promises: S6.

**Found by** an independent model-run test of the SDK.

**Symptom.** When reading one copy of a value returns `EIO`, `read`, `append`, `receipts` and `export` exit 1, although the other
copy is intact.

**Cause.** `read_versions` propagates each error of `read_file`, so only checksum mismatches reach `repair_files`.

**Fix.** A read error counts as damage if the other copy is valid, and the repair replaces both files by renames. Both copies
are synced, since a crash and then an error would otherwise roll an update back.

**Failed attempts.** None.

**Cost.** Each update takes two syncs instead of one, so an append takes four.

**Test.** `unreadable_copy_loses_nothing_and_is_replaced` in `crates/bucketlog-client/tests/sdk/state.rs`.
