# A signed-out browser stays enrolled

Status: open. Rank 4.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** Each sign-out leaves one key in Devices. The browser has deleted that key, so only somebody who copied it earlier can use it.

**Cause.** A device cannot revoke itself. A revocation creates the next group key, which the revoked device must not know, and then changes each bucket's policy, which a revoked device cannot do.
A fix needs a request that another device completes later. That is not built. The sign-out's question now says that the key stays.

**Test.** `check_known_bug_signed_out_device_stays_enrolled` in `check_notes_interactions.py`, an expected failure.

**Rejected.** The next sign-in in the same browser could revoke the earlier key. That would pass the test, but not cover a borrowed computer, where signing out matters.
