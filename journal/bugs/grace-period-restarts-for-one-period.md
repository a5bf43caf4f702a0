# A minimal payment restores the whole grace period

Status: open. Rank 4.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** An owner runs `fund --term 1s` shortly before each grace period ends. Providers must keep the bucket for another 30
days, for 1/720 of the price by default.

**Cause.** `set_term` starts the term at the current period, and `get_kept_period` adds a full grace period to any term.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-rules/grace-period-restarts-for-one-period.py).
