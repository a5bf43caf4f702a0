# A new note silently had a removed note's attachments and history

Status: fixed. Rank 4.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Cause.** Attachments and versions belong to the note's path, and a removal keeps both.

**Fix.** If attachments remain under a title, the app asks whether to continue that note, and otherwise creates nothing. History marks the versions of a removed note.

**Rejected.** Removing the attachments with the note needs a connection, and loses them if another device's edit restores the note. Removing them when the title is reused ends the app's only way to recover a removed note.

**Cost.** An unrelated note needs another title, or the removal of those attachments.

**Test.** `check_title_of_a_removed_note` in `check_notes_interactions.py`. It failed without the fix.
