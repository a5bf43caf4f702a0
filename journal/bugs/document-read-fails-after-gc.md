# `open_document` and `cache_documents` fail once after another device's `gc`

Status: fixed. Rank 4. Promises: F20.

**Found by** an independent model-run test of the SDK, as a lead. It was reproduced on the in-memory log only.

**Symptom.** After another device has replaced a note and run `gc --keep 0`, `open_document` fails with
`ContentDeleted`, and `cache_documents` with `ConcurrentCollection`.

**Cause.** Neither looked up the current version again after the read had refreshed the catalog.

**Fix.** Both repeat the lookup.

**Failed attempts.** None.

**Cost.** None.

**Test.** `queue::document_reads_follow_a_version_that_is_replaced_and_collected`.
