# `import --allow-missing` silently discards a blob that is damaged in the archive but intact in the bucket

Status: fixed. Rank 1. Promises: W2, X7, decision 2, docs/reference/archives.md (Import: it exits 1 rather than discard a saved write).

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** One bit of a blob in an archive is flipped, and the bucket is healthy on all three primaries. `import --allow-missing`, without `--roll-back`,
exits 0 and replaces the bucket with one in which that entry is a delete entry. Its output names no omitted entry, and says that all entries "are present, with no gap"
and that "the archive includes every write saved". The documented `delete-bucket` of the old bucket then destroys the only intact copy.
An entry that the *export* recorded as lost makes the same import exit 1 if any copy has it.

**Cause.** For the archive's own bucket, `compare_bucket` and `check_unavailable_bucket` (`bucketlog-client/src/archive/import_check.rs`) rely on `check_lost_entries`, which returns at once
unless `summary().first_lost_sequence` is set. Blobs that `Archive::allow_damage` skips are not in the summary. `import_archive` in `bucketlog/src/commands/import.rs` never prints
`list_skipped_entries`. d96856e has no such option.

**Fix.** The check for lost entries now reads the whole archive if damage is allowed, so a damaged blob counts like a lost one. The result names what was left out, in `omitted_ranges`.

**Failed attempts.** The first test damaged the first blob, which is metadata and was repaired from its copy.

**Cost.** `--allow-missing` reads the archive once more.

**Test.** `damaged_blob_that_the_bucket_still_has_is_not_left_out` failed without the fix.
