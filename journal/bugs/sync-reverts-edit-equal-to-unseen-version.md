# `sync` reverted an edit that another device had made and undone

Status: fixed. Rank 1. Promises: F4, F6.

**Found by** an independent model-run test of the file commands.

**Symptom.** The edit was overwritten without a copy.

**Cause.** Equal contents sufficed to infer a base.

**Fix.** Outside a copy, the time must be equal too, and the file must not be a local rename.

**Cost.** None known.

**Test.** `edit_and_rename_that_another_device_made_and_undid_are_stored`, which fails without the fix.
