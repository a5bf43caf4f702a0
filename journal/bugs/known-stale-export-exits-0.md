# An export from a lagging primary omitted saved entries and exited 0

Status: fixed. Rank 1. Promises: X1, B11.

**Found by** an independent model-run test of export and import.

**Symptom.** With one lagging primary left, the archive had 1 of 6 entries, although the ledger had a later checkpoint.

**Cause.** Without a fresh head, `export` fell back to any primary and compared it only with the profile's checkpoint.

**Fix.** The fallback is gone: `export` needs a fresh head or `--salvage`. A salvage takes a lower bound on the log's size from
the profile, the ledger's decision, activation and posted checkpoint, and the checkpoints that the copies have not reached. A gap
needs `--allow-missing`.

**Failed attempts.** None. Comparing only with posted checkpoints would miss the usual case, since the rounds that a primary
misses are those that the ledger decides.

**Cost.** A backup job exits 4 while the bucket has no quorum. One new ledger query.

**Test.** `lagging_primary_yields_no_archive_without_consent_to_the_gap_that_the_ledger_shows` and
`salvage_from_a_restored_disk_reports_the_gap_to_a_published_checkpoint`. With d96856e both salvages exit 0.
