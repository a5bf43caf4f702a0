# Members read an edit after a rename, a move out of their folder and `gc`

Status: fixed. Rank 1. Found by an independent model-run test.

**Symptom.** A member renames an open note. Its owner moves it out of the folder, and runs `gc --keep 0`. The next edit restored the first name in the folder.

**Cause.** `gc` and `rm` drop the rename's link, so it looked like a member's removal, which an edit undoes. The check examined only the removals of that path.

**Fix.** A removal ends what the log knows about a file, so the file may have had any path since. The edit restores it only if other users have written every later record of the folder that removes a path without a rename, or substitutes a file. That also covers a member's copy and removal.

**Rejected.** Applying that rule to a file whose renames the log still shows would refuse an edit whenever the user has renamed its note and removed another.

**Cost.** After a member's removal of the note, the edit also fails if the user has since removed an unrelated file of the folder. Its text stays queued. The check reads one entry for each such record.

**Test.** `documents::identity::edit_fails_after_a_members_rename_without_a_link_and_the_users_removal`. It failed without the fix.
