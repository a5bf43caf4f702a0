# A revoked key received a blob that followed its revocation

Status: fixed. Rank 1. Promises: A2.

**Found by** an independent model-run test of the provider service.

**Symptom.** On a provider with one CPU, a subscriber got the entry after the one that revoked it.

**Cause.** `read_store` checked the policy of one snapshot, and the read then loaded a later checkpoint.

**Fix.** `read_store` checks the policy again after the read. Ranges, proofs and samples all pass through it.

**Failed attempts.** None. Limiting each kind of read to the snapshot's checkpoint was rejected: a range needs a later checkpoint
to prove a concurrent deletion.

**Cost.** One more lookup of the bucket's state per read by a key other than the owner's.

**Test.** `read_that_starts_before_a_revocation_returns_no_later_blob` pauses a read between the two steps. Without the fix the
read succeeds.
