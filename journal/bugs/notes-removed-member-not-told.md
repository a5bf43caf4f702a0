# A removed member was not told

Status: fixed. Rank 2.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** The outdated text stayed editable and "Saved", also after a reload. Separately, Export claimed to include all notebooks, and left out those of other users.

**Cause.** A session's status reports an ended share only through a failed edit.

**Fix.** While a notebook's note is open in a visible tab, the app calls `listShares` at once and every 5 s. An ended notebook gets a notice, and its notes are read-only and marked "Not shared". Export says what it leaves out.

**Cost.** Each poll is one fresh read of the vault and of each shared folder. An offline start uses [the last result](notes-read-only-notebook-accepts-edits.md).

**Test.** `check_removed_member` in `check_notes_interactions.py`.
