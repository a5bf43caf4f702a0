# One address can fill the append queue

Status: open. Rank 3. Promises: I3, W5.

**Found by** an independent model-run test of the providers.

**Symptom.** A client keeps 4,000 gRPC appends of delete entries in flight. Some appends of another user to another bucket exit 4
with "the provider's append queue is full".

**Cause.** `adjust_limit` lets one slow bucket lower the whole provider's limit. `acquire_slot` counts per gRPC stream and not per
source, so `admit_append` treats each call as a light user.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/one-writer-fills-append-queue.py).
