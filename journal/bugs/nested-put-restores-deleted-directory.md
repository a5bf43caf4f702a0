# `sync` restored a deleted directory that a nested `put` had created

Status: fixed. Rank 4. Promises: F4.

**Found by** an independent model-run test of the clients.

**Symptom.** In a synchronized directory, the user stored one file of a new subdirectory with `put`, and deleted the
subdirectory. The next `sync` downloaded it, empty.

**Cause.** Replay creates the ancestors of a nested target, and the pass gave them no base.

**Fix.** They get one. If such an ancestor has replaced a stored file, that file still becomes a conflict copy, since
the pass is limited to its target.

**Failed attempts.** None.

**Cost.** None.

**Test.** `bases::directory_that_a_nested_put_has_created_stays_deleted`.
