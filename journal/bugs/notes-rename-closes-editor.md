# A rename on another device closes the note in which the user types

Status: open. Rank 4. Found by an independent model-run test.

**Symptom.** The editor closes, and the following keystrokes go to the field for a new title.

**Cause.** The editor takes an unlisted path for a removal, and the SDK does not report a document's current path.

**Attempt.** In 0a238d61, the editor continued under the title of the only new note of its notebook with the same text. That [dropped typed text](notes-drops-keystrokes-after-unlinked-rename.md) whenever the document did not follow the same rename, so it was undone.

**Test.** `check_known_bug_rename_closes_the_open_note` in `check_notes_interactions.py`, an expected failure.
