# `put` ignores `chmod` of a shared folder's directory, and `get` does not restore its time

Status: open. Rank 4. Found by an independent model-run test.

**Class** lost attributes.

**Trigger** Plain use. The owner changes a shared folder's local directory from mode 755 to 700, runs `put` of its parent, and restores that with `get`.

**Got** `put` says "up to date" and exits 0. The restored directory has mode 755, so other local users can read it, and the time of the restore. `sync` does not transfer the mode either.

**Expected** Mode 700 and the stored time, as without `share`.

**Cause** The vault's pass skips the attached path, and the folder's pass leaves out its root (`list_rows` in bucketlog-sync/src/tree/plan.rs). `Catalog::apply_record` would accept `SetAttributes` for the path, but no pass sends it. `Namespace::run_transfer` passes only the mode to `create_root`.

**Same mistake** None found.

**Repeats** 3 of 3. The control passes.

**Test** `tests/known-bugs/4-sharing/folder-mode-and-time-are-not-transferred.py`, an expected failure.
