# `sync` uploads a file again that `rm` has deleted, after a `put` of its parent

Status: fixed. Rank 1. Promises: F4, F19.

**Found by** an independent model-run test of the clients.

**Symptom.** `sync Documents/notes`; `put Documents`; `rm Documents/notes/secret.md`; `sync`. It uploads the unchanged
file again and exits 0, so the deleted contents are readable on every device. `put DIR; rm; sync DIR` does the same.

**Cause.** `rm` calls `StateStore::clear_put_state` (vault `files/tree/store.rs`), which drops the base so that the next
`put` stores the file. `leave_enclosing_state` and `copy_put_bases` (`state.rs`) then give that tree to `sync`, for
which the file is new.

**Fix.** `rm` marks its path in the put state. A directory that takes bases from there compares a marked tree with the
history. A first `sync` to a `REMOTE` that does not exist still stores everything.

**Failed attempts.** Rejected: keeping the bases, which would leave every deleted name in the profile.

**Cost.** The put state keeps the path that `rm` named until it is stored again.

**Test.** `sources::sync_after_a_put_does_not_upload_what_rm_has_deleted`.
