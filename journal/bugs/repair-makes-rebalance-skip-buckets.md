# A concurrent repair makes `rebalance --exclude` skip buckets

Status: open. Rank 2. Promises: C10.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Another primary exits during the command. It exits 0 without a warning, while most buckets stay on the excluded
provider.

**Cause.** `OpenMove::handle_summary` returns `Superseded` even if the new primaries include the excluded one, and
`rebalance_buckets` discards that outcome.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-rules/repair-makes-rebalance-skip-buckets.py).
