# Queued removals used up the reserve of a full bucket

Status: fixed. Rank 3. Promises: F19, D6.

**Found by** an independent model-run test of the clients.

**Symptom.** After about 200 queued removals, `rm` and `gc` failed with a quota error.

**Cause.** `append_freeing_record` took the commit ID for a closure of entries, which may spend the reserve.

**Fix.** Commits and cancellations free nothing, and never use that function.

**Failed attempts.** None.

**Cost.** A queued removal stays queued while the bucket is full.

**Test.** `queue::removal_in_a_full_bucket_keeps_the_reserve`.
