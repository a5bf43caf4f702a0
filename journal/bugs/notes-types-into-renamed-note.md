# The notes app saved typed text in another note

Status: fixed. Rank 1. Found by an independent model-run test.

**Symptom.** While a browser is offline, another device renames and shares the open note's notebook, and stores a private copy at the old path. Text typed under the old title was saved in the shared note.

**Cause.** The editor kept its document while its path was listed with the same contents. A document follows its file, and the editor showed a path.

**Fix.** After each change of the session's status, an editor whose note is saved and unchanged opens its path again. The SDK's documents now tell applications to do the same.

**Cost.** One listing and one opening from the cache for each change of the status. Each saved edit starts a new editor, so two people who type at once may leave more than one conflict copy.

**Test.** `check_note_that_an_equal_one_replaces` in `check_notes_interactions.py`. It failed without the fix.
