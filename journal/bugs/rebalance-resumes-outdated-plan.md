# A resumed `rebalance --exclude` misses newer buckets

Status: open. Rank 2. Promises: C10.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The command is interrupted, a user signs up on the excluded provider, and it is repeated. It exits 0 and leaves that
bucket there.

**Cause.** `load_or_create_plan` resumes a plan of any age, and `rebalance_buckets` does not check the excluded providers
afterwards.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-rules/rebalance-resumes-outdated-plan.py).
