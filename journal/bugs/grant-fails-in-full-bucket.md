# `grant` prints no invitation in a full or unpaid bucket

Status: fixed. Rank 4. Promises: C5, X9.

**Found by** an independent model-run test of the clients.

**Symptom.** It exits 1 after it has granted access. Since unshared buckets use the owner key, this also affects the
first grant.

**Cause.** The key entry is a blob, and needs quota.

**Fix.** If the bucket refuses the key entry, the invitation carries it. Spare quota was rejected, because it does not cover an
unpaid bucket.

**Test.** `guest_that_is_invited_to_a_full_bucket_can_decrypt_it`. It has not been run without the fix.
