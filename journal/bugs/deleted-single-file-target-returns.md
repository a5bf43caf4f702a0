# The first `sync` restores a deleted file that `get` had downloaded by itself

Status: open. Rank 4. Promises: F4; docs/files.md, nested targets "share their bases". No fault.

**Found by** an independent model-run test of the file commands.

**Symptom.** `get notes/a DIR/a`; `get notes/b DIR/b`; delete `DIR/b`; `sync DIR notes` downloads it again. After `get notes DIR`, it is
removed from the bucket instead. Nothing is lost.

**Cause.** `merge_nested_states` (vault `files/tree/state.rs`) looks only for the states of paths that exist locally.

**Fix.** None has been attempted yet.

**Failed attempts.** None.

**Cost.** None.

**Test.** [An expected failure](../../tests/known-bugs/4-files/deleted-single-file-target-returns.py).
