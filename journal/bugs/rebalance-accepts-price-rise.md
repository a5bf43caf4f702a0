# A price rise during `rebalance` bypasses `--max-monthly-cost`

Status: open. Rank 3. Promises: C4, C3.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A destination raises its offer while `account rebalance` runs. The command reports a saving, but the moved buckets'
terms shrink from a year to days, and `renew` pays the new price.

**Cause.** Only the planner checks the limit, and `advance_moves` sends no price bound. `reserve_target` takes the current offer,
which `move_agreement` records as accepted.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/rebalance-accepts-price-rise.py).
