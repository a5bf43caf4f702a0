# On exFAT, a directory whose name is typed in another case gets separate bases

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the clients.

**Symptom.** `sync disk/Notes`; add a file; `sync disk/notes`; delete it; `sync disk/Notes` downloads it again and exits
0.

**Cause.** Without a unique directory ID, `StateRoot::read` (vault `files/tree/state.rs`) hashes the path as it was
typed. `canonicalize` does not correct its case.

**Fix.** On FAT, exFAT and FUSE, the key has each name as its directory lists it. A state of d96856e is still found by
the typed path.

**Failed attempts.** None.

**Cost.** Such a command lists the ancestors of its directory on that disk.

**Test.** `disks::path_in_the_key_of_a_state_has_the_listed_case`, for the correction alone. The whole case was run on
exFAT.
