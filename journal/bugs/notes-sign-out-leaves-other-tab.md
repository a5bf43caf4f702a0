# A tab stayed signed in after a sign-out

Status: fixed. Rank 1.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** A second tab with an upload in progress asked "Leave site?". If the user declined, it still read and saved notes, and issued pairing codes.

**Cause.** Both the sign-out and the `storage` listener only started a navigation.

**Fix.** Each tab hides its page, closes its dialogs and its session, cancels its uploads, queues its typed text, and then navigates without a prompt. A page that returns from the back/forward cache checks the key too, which no test covers.

**Cost.** An upload in progress is cancelled, and so is text that a full database cannot store.

**Test.** `check_sign_out_during_an_upload` in `check_notes_interactions.py`.
