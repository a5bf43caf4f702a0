# A moved nested `sync` target removes a file that it never had

Status: fixed. Rank 1. Promises: F4.

**Found by** an independent model-run test of the clients.

**Symptom.** `Documents` and `Documents/notes` are both targets of `sync`. The user moves `notes` elsewhere, downloads a
new file of another device to the old path with `get`, creates a file in the moved directory and synchronizes that.
`sync` removes the downloaded file from the bucket and exits 0. It stays in the history.

**Cause.** `SyncState::leave_enclosing_state` (vault `files/tree/state.rs`) takes all bases of the enclosing state if
the base of the directory itself has its inode. A `get` or `put` of a single file in a new directory at the old path
adds a base without updating that one.

**Fix.** A command below a nested target that has been replaced does not use the enclosing state.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::moved_nested_target_keeps_a_file_that_was_restored_to_its_old_path`.
