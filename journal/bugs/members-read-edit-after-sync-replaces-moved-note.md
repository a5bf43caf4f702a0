# Members read an edit after `sync` had moved its note out and stored another file at its path

Status: fixed for a file that has kept its contents or its name. Rank 1. An independent model-run test found it.

**Symptom.** A shared note is open. Another device runs `mv team/note note; echo placeholder > team/note; bucketlog sync`. The next edit took the name `team/note`, and the member read it.

**Cause.** `sync` stores one write in the folder and no removal, so the edit was an ordinary conflict.

**Fix.** Before an edit conflicts with a write that may be the user's own, its flush searches the user's other buckets. It fails if the writing device has stored a file there with the contents and time of an earlier version, or a new file with the same name within 10 minutes.

**Wrong guesses.** An independent model-run test broke the first version. It compared only the replaced contents, which an outdated device lacks. It looked only at the current path, so a member's removal or rename of the new file hid the move.
It also took the source of a move into the folder for a copy. The editor's state now keeps the location of its last own version, from which the search follows the file.

**Rejected.** Refusing every conflict between the user's devices would end conflict copies of shared notes. `sync` could look for the old inode number, but a file system gives that to the next new file after an editor's atomic save.

**Limit.** If the file has also changed both its name and its contents, or has left the synchronized directory, the logs equal those of an edit of that path. The edit then causes a conflict copy in the folder.
`documents::identity::edit_fails_after_sync_has_found_its_file_renamed_changed_and_substituted` is the expected failure.

**Cost.** A conflict in a shared folder loads that folder's history, and reads one entry per writing device. A conflict with the user's own device also needs the vault and all other folders, and fails after a `cp -p` of the note, or if the same `sync` has added an unrelated file with its name.

**Tests.** In `documents::identity`: `edit_fails_after_sync_has_moved_its_file_out_and_stored_another_at_its_path`, `edit_of_a_substituted_file_fails_after_an_autosave_or_a_members_change` and
`conflict_keeps_both_versions_after_a_move_into_a_shared_folder`. Each failed without its fix.
