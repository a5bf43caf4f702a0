# A migration to a former primary hangs after its release was pruned

Status: open. Rank 3. Promises: M7, O1.

**Found by** an independent model-run test of the providers.

**Symptom.** After `history_retention`, a bucket moves back to a former primary that restarts from a backup of the old epoch. It
never copies and answers 503; by the timeouts, the migration blocks repairs for 24 hours.

**Cause.** `handle_migration_record` sees `Role::Active` and only sets `successor`, without comparing epochs. `describe_custody`
returns `None` for a joining provider, so the scan does not correct the role.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/rejoin-from-pruned-feed.py).
