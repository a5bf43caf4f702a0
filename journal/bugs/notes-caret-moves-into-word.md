# A change from another device moved the caret into a word

Status: fixed. Rank 2.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** After another device had inserted a line, typed text landed at the old offset.

**Cause.** The editor kept the numeric offset.

**Fix.** `caret.ts` maps the offset to the most similar line, and then to a column. One common prefix and suffix of the whole text would not do, because changes on both sides of the caret enclose it.

**Cost.** None.

**Test.** `check_caret_after_a_remote_edit` in `check_notes_interactions.py`.
