# Providers refused their real disks after one start without the main volume

Status: fixed. Rank 1. Promises: O8, O7.

**Found by** an independent model-run test of the store.

**Symptom.** On three primaries, the error message's remedy halted the bucket.

**Cause.** That of [unmounted-volume-rewrites-disk-id](unmounted-volume-rewrites-disk-id.md), which has the fix and the test.
