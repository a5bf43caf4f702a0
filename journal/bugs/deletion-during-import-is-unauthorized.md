# A deletion that an import overtook failed as unauthorized

Status: fixed. Rank 3. Promises: S10, X10.

**Found by** [the final promise check](../final-promise-check.md), in one call from Chromium.

**Symptom.** `deleteTree`, `rm` and `gc` failed with the final error "the key is not authorized for this bucket" on a device of the owner. An app takes that
error for a revocation and does not repeat the deletion, so the contents stayed in the new bucket.

**Cause.** An import's fence refuses every entry. The vault turned that refusal into `BucketReplaced` for its blobs, but not for its delete entries.

**Fix.** All of the vault's appends pass their result to `Vault::detect_replacement`.

**Failed attempts.** None.

**Cost.** One fresh head after a refused deletion.

**Test.** `deletion_reports_an_import_that_replaces_the_bucket_at_any_step`, which failed at the sixth append without the fix.
