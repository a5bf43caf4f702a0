# A bind mount hides a missing volume

Status: open. Rank 1. Promises: O8.

**Found by** an independent model-run test of the fix for [staggered-starts-without-volumes-halt](staggered-starts-without-volumes-halt.md).

**Symptom.** That bug's, if `data` is a bind mount of the volume's mount point, and the configuration is on another file system than that mount point.

**Cause.** `provider.volume` has only a path. The bind mount of the empty directory is a mount point at the same path.

**Fix.** None has been attempted yet. The mount's root in `/proc/self/mountinfo` differs without the volume, so the provider could record that too.

**Test.** [An expected failure](../../tests/known-bugs/1-store/bind-mount-hides-missing-volume.py).
