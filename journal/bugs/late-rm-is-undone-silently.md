# A permanent rm that a partitioned bucket saves after its import is undone silently

Status: open. Rank 2. Found by an independent model-run test.

**Symptom.** A partitioned laptop runs `rm before` after `import --roll-back`, and it exits 0. After the partition the laptop switches, the file is current again, and no warning names it. `rm --keep-history`, `mv` and `put` are copied.

**Cause.** By reading: `list_own_changes` (namespace/changes/late.rs, c2ae0d68) walks the old catalog's versions, and the collection of `rm` has dropped the path.

**Repeats.** 3 of 3; the control passes. It is a gap in the fix of known-partitioned-bucket-saves-after-import, not a regression.

**Test** `tests/known-bugs/2-import/late-rm-is-undone-silently.py`, an expected failure.
