# A concurrent repair makes `rebalance --exclude` skip buckets

Status: fixed. Rank 2. Promises: C10.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Another primary exits during the command. It exits 0 without a warning, while most buckets stay on the excluded
provider.

**Cause.** `OpenMove::handle_summary` returns `Superseded` even if the new primaries include the excluded one, and
`rebalance_buckets` discards that outcome.

**Fix.** After its moves, `account rebalance` plans again for the avoided and excluded providers, and executes up to 3 plans. A
bucket that still remains is a failure.

**Failed attempts.** None.

**Cost.** One more listing of those providers' buckets.

**Test.** `resumed_rebalancing_also_moves_a_bucket_that_its_plan_lacks`, which covers the same check. The race with a repair was
rerun with the bug's script only.
