# Two devices marked a file in turn without end

Status: fixed. Rank 3. Found by an independent model-run test of [the mark of an undone removal](members-read-edit-after-move-with-concurrent-edit.md), which had caused it.

**Symptom.** Two devices remove a shared file that has a later version, and both fail to download it. `sync --watch` then added up to 1,001 versions in 32 s.

**Cause.** A device looked for its own mark only in the current version, so each device's mark hid the other's.

**Fix.** It looks in all the latest versions that are marks of the same contents.

**Cost.** None.

**Test.** [The original script](../../tests/known-bugs/fixed/failed-downloads-mark-forever.py), which fails without the fix.
