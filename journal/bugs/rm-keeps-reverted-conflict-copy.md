# `rm` left a file's contents readable in a conflict copy that was edited and reverted

Status: fixed. Rank 2.

**Found by** a model-run test, and reproduced.

**Symptom.** A conflict copy is edited, gets its first contents or those of the original back, and is removed. After `rm` of the original, `get --version` of
the copy returns the deleted contents.

**Cause.** `DiscardVersions` names a prefix of a path's history, and [must stop](rm-destroys-edits-of-conflict-copy.md) at the copy's first edit.

**Fix.** The new operation `DiscardVersion` names one version. `rm` and `gc --keep` select those versions of a removed copy whose contents the file has had.

**Failed attempts.** None. No sequence of the existing operations discards a version and keeps an earlier one.

**Cost.** One operation per version instead of one per copy.

**Test.** `deletion::deletion_covers_the_reverted_edits_of_a_removed_conflict_copy`, which failed without the fix.
