# Buckets halt after their providers ran briefly without their volumes

Status: open. Rank 1. Promises: O8.

**Found by** an independent model-run test of the store.

**Symptom.** All primaries start on empty mount points, and then get their volumes back. The buckets never resume.

**Cause.** Each empty start registers a new incarnation, so the intact disks count as rolled back, and no primary can vouch for
its votes.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/1-store/volume-return-halts-buckets.py).
