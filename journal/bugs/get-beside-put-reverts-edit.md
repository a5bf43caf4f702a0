# A `get` that waits for a `put` of the same directory overwrites the local edit without a copy

Status: fixed. Rank 2. Promises: F5.

**Found by** an independent model-run test of the clients.

**Symptom.** `put` of a directory with an edit is running, and `get` into that directory starts. Both exit 0. The local
file has the contents from before the edit, with no conflict copy and no warning. Either serial order keeps the edit
locally. The bucket still has it.

**Cause.** `Vault::run_get_pass` (vault `files/tree/get.rs`) lists `items` before `Pass::start` waits for the state's
lock. `Pass::start` refreshes the catalog, but `plan_restore` gets the old items with the new bases, so the edit counts
as unchanged.

**Fix.** `get` lists its items again once it has the lock.

**Failed attempts.** None.

**Cost.** A second listing in memory.

**Test.** `overlap::get_does_not_revert_what_a_put_has_stored`.
