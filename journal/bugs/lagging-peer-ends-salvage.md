# An old checkpoint removed the entries after a damaged update from a salvage

Status: fixed. Rank 3. Promises: X11, B11.

**Found by** an independent model-run test of the fix for [damaged-update-truncates-salvage](damaged-update-truncates-salvage.md).

**Symptom.** A salvage returns all 20 entries of the damaged copy. After a peer with 10 entries starts, it returns 10. An outdated device has the same effect.

**Cause.** `find_truncation` took any new checkpoint for the end of the recovery.

**Fix.** A truncation lasts until a checkpoint reaches the log's former size.

**Test.** `salvage_keeps_the_later_entries_after_a_partial_catch_up`, which fails without the fix.
