# One address can fill the append queue

Status: fixed. Rank 3. Promises: I3, W5.

**Found by** an independent model-run test of the providers.

**Symptom.** A client keeps 4,000 gRPC appends of delete entries in flight. Some appends of another user to another bucket exit 4
with "the provider's append queue is full".

**Cause.** `adjust_limit` lets one slow bucket lower the whole provider's limit. `acquire_slot` counts per gRPC stream and not per
source, so `admit_append` treats each call as a light user.

**Fix.** The limiter counts the pending appends of each source, whatever their age, and always admits a source that is below
its equal share of the limit.

**Failed attempts.** None.

**Cost.** With a few heavy sources the pending appends can exceed the limit by more than half, until it adapts. A lone
source may still use all of it.

**Test.** `light_streams_of_one_source_leave_a_share_for_another`, which fails without the share.
