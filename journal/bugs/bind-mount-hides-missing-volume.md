# A bind mount hides a missing volume

Status: fixed. Rank 1. Promises: O8.

**Found by** an independent model-run test of the fix for [staggered-starts-without-volumes-halt](staggered-starts-without-volumes-halt.md).

**Symptom.** That bug's, if `data` is a bind mount of the volume's mount point, and the configuration is on another file system than that mount point.

**Cause.** `provider.volume` has only a path. The bind mount of the empty directory is a mount point at the same path.

**Fix.** That of [unrecorded-volumes-halt](unrecorded-volumes-halt.md), which has the cost and the test. The script passes with the default
settings: its check of `provider.volume` and the local cluster's `accept_any_disk` were removed for that run.
