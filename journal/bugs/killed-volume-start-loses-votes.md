# A returned volume counted as lost after a start that ended before its first heartbeat

Status: fixed. Rank 1. Promises: O8.

**Found by** an independent model-run review of the fix for [volume-return-halts-buckets](volume-return-halts-buckets.md). It was reproduced in the simulator only.

**Symptom.** Volumes returned, were stopped just after their registration, gave way to the temporary disks again, and returned once more. Their bucket never resumed.

**Cause.** The volume's incarnation had posted no position, so the temporary disk continued with its earlier votes. The volume took that for a copy of itself.

**Fix.** It then falls back to the incarnations that it held before that start, after which every disk has claimed what it recovered.

**Failed attempts.** None.

**Cost.** One more ledger read at such a registration.

**Test.** `volumes_resume_after_a_start_that_ended_before_its_first_heartbeat`. Without the fix the bucket makes no progress.
