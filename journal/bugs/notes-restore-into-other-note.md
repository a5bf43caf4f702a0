# Restore put a version into another note

Status: fixed. Rank 2.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** After Back, or a click on another note while History loaded, Restore showed the version in the other note, and the next key saved it there.

**Cause.** The dialog outlived its editor, and wrote into the shared text area.

**Fix.** A switch closes the dialog, a late response opens none, and a version is restored only through its own open editor.

**Cost.** None.

**Test.** `check_restore_after_a_switch` in `check_notes_interactions.py`.
