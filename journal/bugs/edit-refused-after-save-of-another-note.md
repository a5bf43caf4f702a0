# An edit of a shared note is refused although the note has not left its folder

Status: open. Rank 4. Found by an independent model-run test. It is a regression of the [substitution mark](members-read-edit-after-sync-replaces-moved-note.md) and of the [check of a successor](members-read-edit-after-save-with-backup-and-move.md).

**Symptom.** The edit of an open note fails and stays queued. Nothing is lost.

| Trigger | The leak that has the same log |
|---|---|
| The note is renamed, and the user saves a new file at its former path through a temporary file. | The note is saved with a backup, and then moved out and substituted. |
| A member removes the note, and the user saves another file of the folder through a temporary file. | The member has renamed the note without a link, and the user has moved it out and substituted it. |
| The user overwrites the note on another device, and `gc --keep 0` compacts that version. A later `share` of a private note counts too. | The compacted write was a substitution. |
| A member saves the note through a temporary file, and `unshare` or an import then drops the author. | That write was the user's substitution. |

**Cause.** The log does not prove that the note has stayed, so the flush refuses.

**Why it is not fixed.** By reading, each acceptance would publish the edit in the second column, which is worse. The first two rows need `sync` to tell a save through a temporary file from a move, and both leave the same directory.
The others need snapshots and imports to keep each write's mark and author, which is a format change.

**Test.** `documents::identity::edit_follows_a_rename_after_an_atomic_save_at_its_former_path`, an expected failure of the first row.
