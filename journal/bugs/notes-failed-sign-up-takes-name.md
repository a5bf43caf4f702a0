# A failed sign-up took the user name for good

Status: fixed. Rank 3.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** After `/sign-up` had failed and the page was reloaded, the name was taken and had no bucket.

**Cause.** The recovery key was stored first.

**Fix.** It is stored after the bucket exists.

**Cost.** A user who gives up after "That user name is taken" leaves an empty bucket, for which the company has paid.

**Test.** `check_failed_sign_up` in `check_notes_interactions.py`.
