# An I/O error in one `DiskStore` copy disables the profile

Status: open. Rank 4. Promises: S6.

**Found by** an independent model-run test of the SDK.

**Symptom.** When reading one copy of a value returns `EIO`, `read`, `append`, `receipts` and `export` exit 1, although the other
copy is intact.

**Cause.** `read_versions` propagates each error of `read_file`, so only checksum mismatches reach `repair_files`.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-client/store-copy-unreadable.py).
