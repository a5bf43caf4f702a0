# A damaged update on the last primary keeps later entries from a salvage

Status: open. Rank 3. Promises: X11, B11.

**Found by** an independent model-run test of exports, and confirmed by the script below.

**Symptom.** Two primaries are gone, and the third has multi-bit damage in one update record. The salvage ends before that update,
although the later entries are intact on the disk. It names them as missing, and needs `--allow-missing`.

**Cause.** Replay applies an update only if it continues the log. By reading, the start erases nothing: `retain_entry` keeps the
later entries until the bucket has a new checkpoint, which needs a peer. No tool reads them.

**Fix.** None has been attempted yet. The lost update's entries could be found in the journal and checked against a later root. Its
changes to the bucket's policy and limits could not, so such a log may serve only a salvage, and needs a reader of its own.

**Test.** [An expected failure](../../tests/known-bugs/3-store/damaged-update-truncates-salvage.py).
