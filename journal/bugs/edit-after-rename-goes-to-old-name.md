# An edit just after another device's rename goes to the old name

Status: open. Rank 4. Found by an independent model-run test.

**Symptom.** `mv` of an open private note returns on another device. An edit within 2 s of the session's last refresh creates the old name again, and the new name keeps the old text. Nothing is lost, and no other user reads it.

**Cause.** In the vault, a flush trusts its catalog for the policy's lease, and replay does not redirect a write. A shared folder's flush reads a fresh checkpoint first.

| Option, by reading only | Why it is not applied |
|---|---|
| Refresh before each flush | Each private save would take two round trips in place of one. |
| Make the record conditional on the log's size, as in a shared folder | The files' edits would be saved one at a time, and any other device's write would cost a repeat. |
| Redirect the write in replay | It changes the record's meaning, so devices of release 0.4 would derive other files. |

**Test.** `documents::identity::edit_follows_a_rename_that_has_ended_just_after_the_last_refresh`, an expected failure.
