# The first enclosing `sync` downloads a deleted nested target again

Status: open. Rank 2. Promises: F4.

**Found by** an independent model-run test of the file fixes.

**Symptom.** The user runs `put tree`, edits `tree/sub/edited`, runs `sync tree/sub`, deletes `sub`, and runs `sync tree`. The edited file returns, and an
unchanged one stays deleted. No data is lost.

**Cause.** By reading, `merge_nested_states` merges no state of an absent directory, so the device's own edit looks like another device's.

**Attempts.** None was built. A state's name depends on its directory's identity, which cannot be read after the deletion. Rejected in design: finding the
state by its path, as `remove_nested_bases` does. Its bases would make `sync` remove more files from the bucket, also if the directory was only
[moved](moved-nested-target-removes-unseen-file.md). No time was left to test that independently, and the bug itself removes nothing.

**Test.** [An expected failure](../../tests/known-bugs/2-files/first-sync-restores-deleted-nested-target.py).
