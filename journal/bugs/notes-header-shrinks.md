# A long list covered the Storage button

Status: fixed. Rank 3.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** With about 20 notes, the title field covered Storage.

**Cause.** The header was a flex item that could shrink.

**Fix.** It keeps its height.

**Cost.** None.

**Test.** `check_header_beside_many_notes` in `check_notes_interactions.py`.
