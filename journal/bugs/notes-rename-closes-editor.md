# A rename on another device closed the note in which the user typed

Status: fixed for a rename within a notebook. Rank 4. Found by an independent model-run test.

**Symptom.** The editor closed, and the following keystrokes went to the field for a new title.

**Cause.** The editor took an unlisted path for a removal.

**Fix.** If exactly one new note of the same notebook has the editor's text, the editor continues under that title.

**Limit.** A note that moves to another notebook, or whose notebook is renamed, still closes. Equal text does not prove that the other note is the same, and it may have other readers.

**Cost.** One listing of the notebook when the open note disappears.

**Test.** `check_rename_of_the_open_note` in `check_notes_interactions.py`. It failed without the fix.
