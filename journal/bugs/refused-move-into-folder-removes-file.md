# `sync` removes a file that was moved into a folder that refuses it

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** No bucket had the file under either name, and other devices deleted it.

**Cause.** Each bucket's pass knew only its own failed uploads.

**Fix.** Removals wait for the uploads of all buckets. See [the design](../sync-bases-between-buckets.md).

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::file_that_moves_into_a_failing_bucket_stays_stored`.
