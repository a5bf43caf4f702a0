# `delete-bucket` deletes the current bucket 0 without `--current` after d96856e has undone an import

Status: fixed. Rank 4. Promise: docs/reference/cli.md, `delete-bucket`. A gap in the fix of [refused-import-deletes-only-bucket](refused-import-deletes-only-bucket.md),
and no regression.

**Found by** an independent model-run test of the import fixes.

**Symptom.** d96856e runs `import`, then `switch --bucket-index 0`. This release appends to bucket 0, and runs `delete-bucket` with its ID. That exits 0,
and deletes the current bucket with its later writes. The rank is 4 because the user names that bucket.

**Cause.** In `is_current_after_import`, `may_have_pending_import` is false, because bucket 1 holds a complete import. Bucket 0 has generation 0 and holds
no import, so the function returns before `find_current_bucket_index`.

**Fix.** The current bucket always needs `--current`, even if it is the only one. That deletes the guess whether an import was made or begun.

**Cost.** A script that deletes an owner's only bucket needs the option.

**Test.** `only_bucket_is_deleted_only_as_the_current_one` failed with the released program.
