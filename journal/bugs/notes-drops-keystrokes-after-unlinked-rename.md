# The notes app dropped typed text after it had followed a rename

Status: fixed. Rank 2. Found by an independent model-run test. It was a regression of the fix for [the closing editor](notes-rename-closes-editor.md).

**Symptom.** Another device copies the open note and removes it. The editor shows the copy's title, and the next keystrokes vanish from it and go to the old name. A plain `mv` during a short outage did the same in 2 of 10 runs.

**Cause.** The editor guessed the new path from equal text, but its document still saved under the old one. The new path's text then replaced the typed text.

**Fix.** The editor follows no rename. Reopening the document would not cover the plain `mv`, where an edit is already being sent to the old name.

**Cost.** A rename on another device closes the open note again.

**Test.** `check_editor_follows_no_copy_of_a_removed_note` in `check_notes_interactions.py`. It failed without the fix.
