# Undo inserted the text of another note

Status: fixed. Rank 2.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** Ctrl+Z after a switch inserted text that the user had deleted in the previous note, and the app saved it.

**Cause.** All notes shared one text area and its undo stack.

**Fix.** Each editor creates its own text area.

**Cost.** None.

**Test.** `check_undo_in_another_note` in `check_notes_interactions.py`.
