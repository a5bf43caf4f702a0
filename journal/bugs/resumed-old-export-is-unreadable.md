# An export that resumes an earlier release's `FILE.partial` passes `verify`, but nothing can read it

Status: fixed. Rank 1. Promises: X1, X2, X5, X6, U1, B11. It takes an interrupted export and the upgrade of the device.

**Found by** an independent model-run test of upgrades.

**Symptom.** The next `export FILE` exits 0 and replaces the previous good archive. `verify` exits 0. `ls`, `get --archive` and `import`,
also with `--allow-missing`, exit 3: "invalid archive at offset 0 ... it has no header of its version". An owner who exports, verifies and
deletes the bucket has no backup that a command restores. The entries are intact in the file.

**Cause.** `PartialArchive::open_prefix` in `bucketlog-client/src/archive/partial.rs` keeps the first line and header (tag 0) of version 1
or 2. `write_copies` in `bucketlog-proof/src/file/archive/copies.rs` builds the first copy from the constant `MAGIC` (version 3) and that
header. `verify` accepts the copy although it differs from the original, and although those versions have no copies. `RepairedFile::open`
prefers the copy, which gives version 3 with tag 0.

**Fix.** An export starts over if `FILE.partial` has another version. No release has written such a mixed archive.

**Failed attempts.** None.

**Cost.** That export downloads its entries again.

**Test.** `export_starts_over_from_a_partial_archive_of_version_2` failed without the fix.
