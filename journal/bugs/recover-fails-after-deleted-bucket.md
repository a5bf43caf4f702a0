# Recovery failed after the bucket of an undone import was deleted

Status: fixed. Rank 1. Promises: P5, P1.

**Found by** an independent model-run test of imports.

**Symptom.** `init --recover` exited 4 on every attempt, although the current bucket was healthy.

**Cause.** Recovery needed a fresh head of the owner's last bucket.

**Fix.** It follows the successors of bucket 0, which the [commit point](recover-selects-abandoned-import.md) stores on
the ledger, also for deleted buckets. For imports of format version 2 it follows the logs, skips deleted buckets, and
asks for `--bucket-index` if several qualify.

**Failed attempts.** None.

**Cost.** That of the [commit point](recover-selects-abandoned-import.md).

**Test.** `phrase_and_devices_find_the_current_bucket_after_the_others_are_deleted`.
`successors_that_only_logs_name_are_followed_past_deleted_buckets_and_cycles` covers earlier imports. It was not run
without the fix; the reproduction script shows the symptom on d96856e.
