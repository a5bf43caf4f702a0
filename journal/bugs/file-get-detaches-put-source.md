# After `get` of one file into a source of `put`, the rebuilt source is stored against outdated bases

Status: fixed. Rank 2. Promises: F1.

**Found by** an independent model-run test of the clients.

**Symptom.** `put site`; `get site/logo site/logo`; edit; `put site`; delete and rebuild `site`; `put site`. The last
one exits 0, also when repeated, but does not store a file whose contents went back to the first version, keeps a
deleted file, and makes a conflict copy of the device's own edit.

**Cause.** `SyncState::open` (vault `files/tree/state.rs`) gives the whole source its own state for a `get` of any path
below it. Later `put`s update only that. The rebuilt directory has another inode and falls back to the put state, whose
bases date from before the `get`. rebuilt-source-ignores-subdirectory-sync fixed this for `sync` only.

**Fix.** A nested `get`, like a nested `sync`, takes only the bases of its own path.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::rebuilt_source_replaces_the_old_one_after_a_get_of_one_file`.
