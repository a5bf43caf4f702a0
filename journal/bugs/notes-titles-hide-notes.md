# Some titles hid or displaced a note

Status: fixed. Rank 3.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** `.attachments/x` was saved and never listed. `plain.md/sub` made the note `plain` a conflict copy.

**Cause.** The app did not check a title against its own layout of files.

**Fix.** It refuses both, and keeps the title in its field.

**Cost.** None.

**Test.** `check_refused_names` in `check_notes_interactions.py`.
