# The first `sync` restores a deleted file that `get` had downloaded by itself

Status: fixed. Rank 4. Promises: F4; docs/reference/files.md, nested targets "share their bases". No fault.

**Found by** an independent model-run test of the file commands.

**Symptom.** `get notes/a DIR/a`; `get notes/b DIR/b`; delete `DIR/b`; `sync DIR notes` downloads it again. After `get notes DIR`, it is
removed from the bucket instead. Nothing is lost.

**Cause.** `merge_nested_states` (vault `files/tree/state.rs`) looks only for the states of paths that exist locally.

**Fix.** It also looks for the states of stored files that are missing locally, if their directory has a unique ID. A deleted nested
directory still causes no removal, because its ID is gone with it.

**Failed attempts.** The first version also took the state of a name that `get` had typed in another case, and removed that file.
`disks::get_through_a_name_in_another_case_causes_no_removal` caught that.

**Cost.** One more walk of the stored tree per pass, if the profile has another state.

**Test.** `sources::first_sync_does_not_download_a_deleted_target_of_get`.
