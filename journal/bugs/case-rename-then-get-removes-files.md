# `get` through a name in another case caused removals

Status: fixed. Rank 1. Promises: F4, F7.

**Found by** an independent model-run test of the file commands.

**Symptom.** On exFAT, the next `sync` removed the files everywhere.

**Cause.** It stored bases for names that no scan lists.

**Fix.** Such a name does not use the enclosing state.

**Cost.** None known.

**Test.** `get_through_a_name_in_another_case_causes_no_removal`, which fails without the fix.
