# A device does not leave an import that d96856e has undone and deleted

Status: closed, no fix exists. Rank 4. Promises: X10. A remaining trigger of [device-stranded-by-earlier-import](device-stranded-by-earlier-import.md).

**Found by** reading the code, and reproduced with that release's program.

**Symptom.** The device's commands exit 1 until the owner runs `switch` there, or a guest `switch --bucket-index 0`. Nothing is lost.

**Cause.** Only the deleted log named bucket 0 as the successor.

**Fix.** None. The lineage is ambiguous, so it needs an explicit `switch`, which the error and docs/reference/archives.md name. No new case can arise.

**Failed attempts.** Rejected in design: continuing in the current bucket whenever a deleted one has no successor. The ledger and the
profile are then in the same state as after the deletion of an application's independent bucket. `sync` would upload that bucket's files to
one with other members.

**Cost.** None.

**Test.** `each_stored_lineage_has_the_same_current_bucket_before_and_after_it_is_recorded` checks the error and the `switch`.
