# The first keystrokes in a note were dropped

Status: fixed. Rank 3.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** Keys that were typed at once after adding or switching a note were lost.

**Cause.** The text area was read-only, or lacked the focus, until the note was loaded.

**Fix.** The new text area gets the focus in the event that selects the note. Text that is typed before the note is loaded goes to its start, where the caret opens.

**Cost.** None.

**Test.** `check_first_keystrokes` in `check_notes_interactions.py`.
