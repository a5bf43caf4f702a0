# Members read an edit after `sync` had moved its note out and stored another file at its path

Status: fixed. Rank 1. An independent model-run test found it.

**Symptom.** A shared note is open. Another device runs `mv team/note note; echo placeholder > team/note; bucketlog sync`. The next edit took the name `team/note`, and the member read it.

**Cause.** `sync` stored one write in the folder and no removal, so the edit was an ordinary conflict.

**First fix.** Before an edit conflicts with a write that may be the user's own, its flush searches the user's other buckets. It fails if the writing device has stored a file there with the contents and time of an earlier version, or a new file with the same name within 10 minutes.
That missed a note that had left the synchronized directory, or had changed both its name and its contents. The search remains for the writes of release 0.4.

**Fix.** `sync` and `put` record what they know. If the local file lacks the inode number of its base, or was born after the base's change time, the write gets an edit ID with a new editor and the index 2^64 - 1. No encoding changes, and release 0.4 replays it as any edit.
An edit that conflicts with such a write of its own user fails and stays queued. So does one that conflicts with a version whose edit ID a compaction has dropped, unless another user has written that.

**Same mistake.** A private note's editor followed the placeholder into a later `share`, or through its own device's move into a shared folder. It now follows no such write into a folder.

**Wrong guesses.** An independent model-run test broke the first version of the search. It compared only the replaced contents, which an outdated device lacks. It looked only at the current path, so a member's removal or rename of the new file hid the move.
It also took the source of a move into the folder for a copy. The editor's state now keeps the location of its last own version, from which the search follows the file.

| Option | Why it was rejected |
|---|---|
| Refuse every conflict between the user's devices | It ends the conflict copies of two documents, of WebDAV and of edits in place, none of which is ambiguous. |
| Look for the old inode number elsewhere | The note may have left the directory. |
| Log a removal before the write | A removal with an outdated base has no effect, so it marks nothing after an autosave. Each save through a temporary file would add a removal to the history. |
| Save the edit in the vault | The document would leave its folder after an ordinary conflict, and its later edits would miss the members without an error. |

**Cost.** A save through a temporary file leaves the same directory as a move and a new file, so a document's edit that conflicts with it in a shared folder now fails instead of causing a conflict copy. Nothing is lost, and a document that is opened again is unaffected.
That applies to every write from a file system without birth times. It also applies to each overwrite of a name of 220 bytes or more: there an edit ID could remove the conflict copy of another name, so the write has none.
A marked write takes 16 more bytes, and each changed file one more `statx`. A conflict in a shared folder loads that folder's history, and reads one entry per writing device or compacted version. The search needs the vault and all other folders, and also refuses after a `cp -p` of the note.

**Tests.** In `documents::identity`, each of these failed without its fix:

- `edit_fails_after_sync_has_found_its_file_renamed_changed_and_substituted`, which was the expected failure
- `edit_fails_after_put_or_sync_has_substituted_a_file_with_any_name`
- `edit_of_a_private_file_follows_no_substitute_into_a_shared_folder`
- `edit_fails_after_sync_has_moved_its_file_out_and_stored_another_at_its_path`, `edit_of_a_substituted_file_fails_after_an_autosave_or_a_members_change` and `conflict_keeps_both_versions_after_a_move_into_a_shared_folder`, for the search

`substitution_refuses_no_edit_of_another_user_or_of_the_new_file_or_in_the_vault` is the control.
