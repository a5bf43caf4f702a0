# The first enclosing `sync` downloads a deleted nested target again

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the file fixes.

**Symptom.** The user runs `put tree`, edits `tree/sub/edited`, runs `sync tree/sub`, deletes `sub`, and runs `sync tree`. The edited file returns, and an
unchanged one stays deleted. No data is lost.

**Cause.** By reading, `merge_nested_states` merges no state of an absent directory, so the device's own edit looks like another device's.

**Fix.** A pass that has changed the state of a directory inside a source of `put` also writes its bases into the put state, while both identities are
readable (`tree/nested.rs`). It uses the merge that a later `put` would have made. An enclosing target of `sync` or `get` never had
the bug, since nested commands use its state. The new test showed the same bug for a directory that was added after the `put`.

A directory that only `get` has added is left out, because deleting a temporary download must remove nothing.

**Failed attempts.** Rejected in design: finding the state by its path, as `remove_nested_bases` does. Its bases would make `sync` remove more files
from the bucket, also if the directory was only [moved](moved-nested-target-removes-unseen-file.md). Also rejected: handing the bases over to the put state
after each pass. `sync --watch` would copy them twice a second, and the put state loses bases to `rm`.

**Cost.** Such a pass loads the put state once. An idle pass does not. An interrupted or concurrent pass needed
[another fix](interrupted-nested-pass-restores-files.md).

**Test.** `sources::deleted_nested_target_is_removed_with_the_files_that_it_has_stored` and the simulation's `deleted_nested_target_does_not_return`, which
failed without the fix, and `sources::deleted_download_into_a_source_of_put_causes_no_removal`.
