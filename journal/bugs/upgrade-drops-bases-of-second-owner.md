# After an upgrade, a `get` from another owner's bucket discards the `put` bases of the user's own

Status: fixed. Rank 2. Promises: U1, F6.

**Found by** an independent model-run test of the clients.

**Symptom.** d96856e runs `put Documents`. After the upgrade, the profile first runs `get` in a bucket of another owner
(here on a second network). The next `put Documents` to its own bucket exits 0, but makes a conflict copy of the edited
file, and leaves the locally deleted file in the bucket as unseen.

**Cause.** `select_file` (vault `files/tree/store.rs`) copies `put.v2` to the first log that loads it, and removes it.
Since c0b89bf7 the `last` file is per owner, so any other owner's bucket finds no state. `SyncState::open` loads the put
state for `get` and `sync` too, and so does `rm`.

**Fix.** The file of version 2 is renamed, and each owner starts from it.

**Failed attempts.** None.

**Cost.** That file, with its names, stays in the profile.

**Test.** `sources::put_state_of_version_2_survives_the_use_of_another_owners_bucket`.
