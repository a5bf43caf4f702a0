# A damaged import blocks the import of a later intact archive

Status: open. Rank 4. Promise: docs/export.md, Import. A regression of [old-gc-after-lost-page-deletes-files](old-gc-after-lost-page-deletes-files.md).

**Found by** an independent model-run test of that fix.

**Symptom.** `import --allow-missing` omits metadata of a compacted bucket. No device writes. The import of a later intact archive exits 1, because the
bucket has an entry "that the archive lacks". It advises an export of the damaged bucket, or `--roll-back`.

**Cause.** `block_version_2_collection` appends blobs that `compare_bucket` takes for a device's writes.

**Attempts.** None: it was found too late for a fix and its independent test. The causing fix, afb6cb9a, stays, because its bug had rank 1 and this
refusal loses nothing.

**Test.** [An expected failure](../../tests/known-bugs/4-import/damaged-import-blocks-later-archive.py).
