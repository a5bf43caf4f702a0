# A damaged import blocks the import of a later intact archive

Status: fixed. Rank 4. Promise: docs/reference/archives.md, Import. A regression of [old-gc-after-lost-page-deletes-files](old-gc-after-lost-page-deletes-files.md).

**Found by** an independent model-run test of that fix.

**Symptom.** `import --allow-missing` omits metadata of a compacted bucket. No device writes. The import of a later intact archive exits 1, because the
bucket has an entry "that the archive lacks". It advises an export of the damaged bucket, or `--roll-back`.

**Cause.** `block_version_2_collection` appends blobs that `compare_bucket` takes for a device's writes.

**Fix.** Nodes [refuse d96856e](../release-refusal.md), so `block_version_2_collection` is deleted.

**Cost.** [The design](../release-refusal.md#cost) lists the costs.

**Test.** `import_without_some_file_metadata_appends_nothing_that_blocks_a_later_archive` failed with the released program.
