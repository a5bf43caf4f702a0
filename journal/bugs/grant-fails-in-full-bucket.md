# `grant` prints no invitation in a full or unpaid bucket

Status: open. Rank 4. Promises: C5, X9.

**Found by** an independent model-run test of the clients.

**Symptom.** It exits 1 after it has granted access. Since unshared buckets use the owner key, this also affects the
first grant.

**Cause.** The key entry is a blob, and needs quota.

**Fix.** Not included yet. Adding the key entry to the invitation passed the reproduction.

**Failed attempts.** Rejected: spare quota, which does not cover an unpaid bucket.

**Cost.** None.

**Test.** The reproduction on real processes.
