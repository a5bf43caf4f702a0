# The commit of an interrupted `sync` brings a file back after `rm`

Status: fixed. Rank 2. Promises: F4, F19.

**Found by** an independent model-run test of the clients.

**Symptom.** The user interrupts a `sync` that uploads a secret, and runs `rm` on the file with the same profile, which
exits 0. When the paused provider resumes, the file exists again with the secret.

**Cause.** `Vault::cancel_pending_puts` calls `StateStore::list_pending_puts` (vault `files/tree/store.rs`), which reads
only the put state. The pending commits of `sync`, and of `put` from a target of `get` or `sync`, are in other states.

**Fix.** `rm` cancels the pending commits of all states.

**Failed attempts.** None.

**Cost.** `rm` reads every state of the profile.

**Test.** `commits::sync_that_is_saved_after_rm_has_no_effect`.
