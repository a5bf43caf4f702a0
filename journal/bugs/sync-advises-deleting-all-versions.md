# A warning of `sync` advises a command that deletes every version

Status: fixed.

**Found by** an independent model-run trial of the documentation.

**Symptom.** For a postponed removal, `sync` said to run `bucketlog rm`, which also deletes the history. Two messages about unmounted disks did the same.

**Cause.** The texts omitted `--keep-history`.

**Fix.** All three name it.

**Cost.** None.

**Test.** `turns::folder_cases::file_that_moves_into_a_failing_bucket_stays_stored` checks the first.
