# `put` of an outdated copy reverted edits after an unrelated `put`

Status: fixed. Rank 2. Promises: F4, F9.

**Found by** an independent model-run test of the file commands.

**Symptom.** Old versions took their names back.

**Cause.** All paths shared one first unsynced version.

**Fix.** It is stored per compared subtree.

**Cost.** None known.

**Test.** `put_of_an_outdated_copy_reverts_nothing_after_an_unrelated_put`, which fails without the fix.
