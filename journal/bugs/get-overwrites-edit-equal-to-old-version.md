# `get` overwrote an edit that equals an old version

Status: fixed. Rank 1. Promises: F5.

**Found by** an independent model-run test of the file commands.

**Symptom.** No conflict copy was kept.

**Cause.** Any restorable version counted as unedited.

**Fix.** The recorded base decides. `get --version` records what it wrote, so browsing versions leaves no copies.

**Cost.** None known.

**Test.** `get_keeps_an_edit_that_equals_an_old_version_but_not_a_restored_version`, which fails without the fix.
