# A read-only notebook accepted edits that then failed

Status: fixed. Rank 4.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Cause.** The app asked only whether a share had ended, and forgot the answer at a reload.

**Fix.** The same poll finds the notebooks that the user can only read. Their notes are marked and locked, and the app adds and removes no note there. The last result stays in `localStorage` until the sign-out, for an offline start.
An edit that precedes the first result still fails, and stays in the queue.

**Cost.** `localStorage` has the paths of those notebooks in plaintext, beside the device key.

**Test.** `check_read_only_notebook` in `check_notes_interactions.py`. It failed without the fix.
