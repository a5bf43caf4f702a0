# After an accepted ledger loss, `import` forks a bucket whose creation was lost

Status: fixed. Rank 1. Promises: B3, W3, X7, L4, Decision 2. It needs `ledger resume --accept-data-loss`; no provider is faulty. Related to,
but not, `lost-migration-strands-bucket`.

**Found by** an independent model-run test of the runbook.

**Symptom.** The ledger gives up a bucket's creation. Its primaries keep serving it, and `init --recover` says that the phrase owns no
bucket. The owner runs the runbook's remedy for lost records, `export` and `import`. The import creates **the same bucket ID and epoch 0 on
other providers**, and exits 4 ("another device has changed or replaced bucket"). A recovered device then gets that empty bucket with exit
0. Both devices have a saved entry 0, under two co-signed roots of size 1. The repeated `import` exits 0, copies only the first history, and
drops the second device's saved write. If an import's new bucket is lost instead (seen once, by hand), `init --recover` says "owns no
bucket" although bucket 0 exists, and `import` recreates bucket 1; with overlapping sets `head` then exits 3 and blames honest providers.

**Cause.** `inspect_predecessor` in `bucketlog-client/src/archive/import.rs` takes any `BucketNotFound` for "the owner has no bucket", and
`import_archive` creates index `bucket_count`, although the archive (same network) and the profile hold a ledger-signed record of exactly
that bucket ID. The handle then keeps the stored record, so it addresses the old primaries, and the retry never compares the ledger's
bucket. `find_current_bucket_index` in `successor.rs` has the same broad match.

**Fix.** The import first creates the lost bucket again on the archive's primaries, which hold its log. It then replaces that bucket like
any other, with its later entries. If the ledger rejects those primaries, it needs `--roll-back`. Only a missing bucket 0 means that the
owner has none.

**Failed attempts.** Rejected: a refusal, because the import is the runbook's remedy.

**Cost.** One more bucket is created. `import --request` refuses such an archive until a plain `import` has done that.

**Test.** `import_of_a_bucket_whose_creation_the_ledger_lost_does_not_reuse_its_id` failed without the fix.
