# Delete entries with wide ranges prevent collapse

Status: open. Rank 4. Promises: D7.

**Found by** an independent model-run test of the store.

**Symptom.** An application calls `delete([0..sequence])` after each append in a log of 2,000 entries. Almost nothing is
collapsed, so headers and index rows accumulate on the primaries.

**Cause.** `count_targets` includes sequence numbers that are already collapsed. A selection reaches `MAX_TARGET_COUNT` before its
minimum of 32 entries, and `plan_collapse` discards it.

**Fix.** None has been attempted yet. The planner alone cannot help, because voters apply the same count and the same minimum.
A voter of an earlier release would reject the new collapse entries, so the rule must wait until all three primaries have it.

**Test.** [An expected failure](../../tests/known-bugs/4-store/wide-deletes-never-collapse.py).
