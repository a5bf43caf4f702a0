# A new file at the old path released a refused edit after a rollback

Status: fixed. Rank 1. Found by an independent model-run test.

**Symptom.** An editor has a version of `team/note` that `import --roll-back` drops. A member renames the note, and the owner moves it out of the folder. Once the member created an unrelated `team/note`, the edit was saved there.

**Cause.** [The earlier fix](members-read-offline-edit-after-rollback-and-move.md) refused only while the path was free.

**Fix.** The edit fails if the path has been free at any time since the editor's version was modified. No later record ends that refusal.

**Same mistake.** The test's first run showed another way: the new file had the version number of the dropped one, so the resolution took it for unmoved and never compared the anchor. In a shared folder, it now does.

**Cost.** After a rollback, the edit also fails if the dropped version has a modification time from before the note's creation, and moving the note back no longer releases it. Its text stays queued.

**Test.** `documents::identity::edit_fails_after_a_rollback_although_a_member_has_reused_its_path`. It failed without the fix.
