# A `sync` by d96856e reverted edits once the upgraded program had used its directory

Status: fixed. Rank 2. Promises: U3, F4.

**Found by** an independent model-run test of the clients.

**Symptom.** A running `sync --watch` of the old release restored deleted files, and overwrote an edit that equaled an
earlier version.

**Cause.** The upgrade renamed or removed the state of version 2, so the old program took the directory for a copy.

**Fix.** A directory takes the place of that state, under its lock. The old program fails to open it, and changes
nothing. A first `sync` creates it too.

**Failed attempts.** None.

**Cost.** d96856e can no longer `sync`, `put` or `get` such a directory with the same profile, until `trees/*.v2` is
removed.

**Test.** None since 0.4, which [deletes this fix](../old-file-programs.md) because the old program can no longer run.
