# A price rise during `rebalance` bypasses `--max-monthly-cost`

Status: fixed. Rank 3. Promises: C4, C3.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A destination raises its offer while `account rebalance` runs. The command reports a saving, but the moved buckets'
terms shrink from a year to days, and `renew` pays the new price.

**Cause.** Only the planner checks the limit, and `advance_moves` sends no price bound. `reserve_target` takes the current offer,
which `move_agreement` records as accepted.

**Fix.** Each request carries its planned monthly cost, and the ledger rejects a target whose offers exceed that.

**Failed attempts.** None.

**Cost.** One new ledger operation. A move also fails if a continuing primary has raised its offer; repeating the command plans
again. An owner's `migrate` still takes the offers of that moment.

**Test.** `planned_move_fails_if_its_destination_has_raised_its_prices`.
