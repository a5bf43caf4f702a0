# The first `sync` restores a deleted file that `put` had stored by itself

Status: fixed. Rank 4. Promises: F4.

**Found by** `commands_on_nested_targets_undo_no_change`, in 2 of its first 600 seeds.

**Symptom.** `put DIR/a notes/a`; delete `DIR/a`; `sync DIR notes` downloads it again.

**Cause.** A new state took the bases only of those sources that exist locally.

**Fix.** It also takes that of a deleted file, if its directory has a unique ID.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::first_sync_does_not_download_a_deleted_source_of_put`.
