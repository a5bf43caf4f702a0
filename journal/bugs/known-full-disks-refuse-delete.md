# Two full primaries refuse deletions and revocations

Status: open. Rank 3. Promises: F19, D6, W9.

**Found by** an independent model-run test of the providers.

**Symptom.** After uploads fill the disks of two primaries, `rm` and `revoke` exit 4, and the guest keeps its access.

**Cause.** `has_reserve` applies one threshold to all entry kinds, so blobs leave no reserve for delete and policy entries.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/known-full-disks-refuse-delete.py).
