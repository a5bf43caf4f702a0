# The first `get` into a source of `put` takes an unchanged file for an edit

Status: fixed. Rank 2. Promises: F5, F19.

**Found by** `commands_on_nested_targets_undo_no_change`, with a second source of `put`.

**Symptom.** After `put DIR`, another source replaces a file, or `rm` deletes it and its name is reused. `get` into DIR renames the
unchanged file as a conflict copy, which the next `sync` uploads.

**Cause.** Only `put` and `sync` recovered the bases that the put state had lost.

**Fix.** `get` does too. It ends no mark.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::get_makes_no_conflict_copy_of_a_deleted_file_whose_name_is_reused`.
