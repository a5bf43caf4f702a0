# Dialogs showed outdated or technical errors, and no progress

Status: fixed. Rank 4.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** An error stayed beside a later success, and an audit's results outlasted a move. Offline, a dialog listed provider IDs and WebSocket codes after 12 s. An audit showed nothing for minutes.
The app did not show the bucket's ID, an upload did not name its note, and a conflict copy's device was `00000000`.

**Fix.** `runAction` removes the error of the previous action, and `describeError` has one sentence for every `unavailable`. A browser that knows that it is offline gets that sentence at once.
The other symptoms needed one line of text each. The writer of a conflict copy is `unknown` in every interface, because the catalog does not keep it.

**Cost.** The details of a connection error are only in the console.

**Test.** `check_dialog_messages` in `check_notes_interactions.py`. Without the fix it failed at its first assertion, the bucket's ID. `check_conflict_notice` checks the writer's name. No test covers the upload's label, the audit after a move, or the immediate message.
