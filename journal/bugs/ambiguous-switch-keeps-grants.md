# An ambiguous `switch --bucket-index 0` kept grants that may be revoked

Status: fixed. Rank 2. Promises: X9, C9.

**Found by** reading the code, and reproduced with the test below.

**Symptom.** An earlier release's import may have replaced bucket 0, and revoked keys in its own bucket. The owner's choice of bucket 0 kept
that bucket's grants and manager.

**Cause.** `switch_bucket` returned early if the target was the end of the lineage, although that had candidates.

**Fix.** That choice is a full replacement, which removes the grants and the manager, like the choice of a candidate.

**Failed attempts.** None.

**Cost.** The owner grants again.

**Test.** `choice_of_a_bucket_that_may_be_replaced_removes_its_grants_and_manager` failed without the fix.
