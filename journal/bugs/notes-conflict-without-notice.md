# A saved paragraph left the editor without a notice

Status: fixed. Rank 2.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** Another device's offline edit replaced the open text, and the editor still said "Saved".

**Cause.** The paragraph was in a conflict copy, which only the list showed.

**Fix.** While the open note has conflict copies, a notice names them and opens one. It follows from the listing, so it survives a reload.

**Cost.** None.

**Test.** `check_conflict_notice` in `check_notes_interactions.py`.
