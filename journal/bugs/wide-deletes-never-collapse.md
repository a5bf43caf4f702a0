# Delete entries with wide ranges prevent collapse

Status: fixed. Rank 4. Promises: D7.

**Found by** an independent model-run test of the store.

**Symptom.** An application calls `delete([0..sequence])` after each append in a log of 2,000 entries. Almost nothing is
collapsed, so headers and index rows accumulate on the primaries.

**Cause.** `count_targets` includes sequence numbers that are already collapsed. A selection reaches `MAX_TARGET_COUNT` before its
minimum of 32 entries, and `plan_collapse` discards it.

**Fix.** A collapse entry may remove fewer than 32 entries if its delete entries cover so many sequence numbers that another may not fit. It then
removes at least 4, so the log still shrinks. A voter of an earlier release would reject it, so the collapser first asks both peers, with a call that
such a release refuses. Otherwise it plans by the old rule.

**Failed attempts.** Leaving collapsed sequence numbers out of the count was not built. A voter still reads their rows, and ranges over policy
entries or over entries that are not collapsed yet would still fill a selection.

**Cost.** Such a log needs up to 8 times as many collapse entries.

**Test.** `delete_entries_with_wide_ranges_are_collapsed`, which fails without the fix.
