# A damaged key entry hides an archive's later files

Status: open. Rank 3. Promises: X6.

**Found by** an independent model-run test of export and import.

**Symptom.** One bit flips in the entry that `grant` or `revoke` wrote. The files that were stored afterwards cannot be read from
the archive, and the commands exit 3.

**Cause.** Inferred: that entry holds the only copy of the file key of the later records.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-export/damaged-key-entry-hides-later-files.py).
