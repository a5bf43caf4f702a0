# The app shared a notebook that did not exist

Status: fixed. Rank 1.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** The name `.` shared every note, and a mistyped name shared a new, empty notebook.

**Cause.** The app appended the name to `notes/`, and `shareFolder` creates a missing directory.

**Fix.** The API refuses `.`. The app also refuses it, and any name that has neither a note nor an earlier share.

**Cost.** Sharing first lists the notebook's notes.

**Test.** `check_refused_shares` in `check_notes_interactions.py`.
