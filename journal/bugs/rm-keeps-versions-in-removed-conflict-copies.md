# `rm` kept versions in removed conflict copies

Status: fixed. Rank 2. Promises: F19.

**Found by** an independent model-run test of the file commands.

**Symptom.** They stayed readable.

**Cause.** Only the named path was discarded.

**Fix.** Its removed conflict copies are discarded too.

**Cost.** None known.

**Test.** `deletion_includes_removed_conflict_copies`, which fails without the fix.
