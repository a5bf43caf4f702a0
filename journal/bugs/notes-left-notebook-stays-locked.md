# The name of a left read-only notebook stayed locked

Status: fixed. Rank 4. Found by an independent model-run test. It was a regression of [the lock](notes-read-only-notebook-accepts-edits.md).

**Symptom.** After leaving the read-only notebook `Team`, the user could not add `Team/Mine`.

**Cause.** The app polled its shares only while a notebook's note was open, and kept the last result.

**Fix.** It also polls, until it has a result, when the listed notebooks change and when the Sharing dialog closes.

**Cost.** One `listShares` at each start and each such change.

**Test.** `check_left_read_only_notebook` in `check_notes_interactions.py`. It failed without the fix.
