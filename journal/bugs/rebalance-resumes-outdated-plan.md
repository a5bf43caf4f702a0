# A resumed `rebalance --exclude` misses newer buckets

Status: fixed. Rank 2. Promises: C10.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The command is interrupted, a user signs up on the excluded provider, and it is repeated. It exits 0 and leaves that
bucket there.

**Cause.** `load_or_create_plan` resumes a plan of any age, and `rebalance_buckets` does not check the excluded providers
afterwards.

**Fix.** After its moves, `account rebalance` plans again for the avoided and excluded providers, and executes up to 3 plans. A
bucket that still remains is a failure.

**Failed attempts.** None.

**Cost.** One more listing of those providers' buckets.

**Test.** `resumed_rebalancing_also_moves_a_bucket_that_its_plan_lacks`.
