# An idle run on complete snapshots halted a bucket when the volumes returned

Status: fixed. Rank 1. Promises: O8.

**Found by** an independent model-run test of the fix for [snapshot-after-crash-erases-extra-disk](snapshot-after-crash-erases-extra-disk.md), which caused it.

**Symptom.** Three providers ran on snapshots whose later records were all on the extra disks. After the volumes returned at once with `accept-disk`, reads failed.

**Cause.** Each run left a segment on its snapshot, so the volumes lacked the anchored position.

**Fix.** That of [start-repeats-compaction](start-repeats-compaction.md), which has the cost and the test. If a snapshot's disk has the most free
space, it keeps the segments, and the volumes must return [one at a time](../../docs/reference/runbook.md#a-bucket-is-stuck).
