# A large note stayed empty after an outage

Status: fixed. Rank 3.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** A note that was opened offline and was not cached stayed empty after the connection returned.

**Cause.** Only a change of the listing repeated the read.

**Fix.** The editor says that the text is missing, and retries every 2 s.

**Cost.** Such an editor repeats its read every 2 s.

**Test.** `check_large_note_after_an_outage` in `check_notes_interactions.py`.
