# `rm` permanently deleted the user's edits of a removed conflict copy

Status: fixed. Rank 1. Promises: F3.

**Found by** an independent model-run test of the clients.

**Symptom.** A user edits `plan (conflict 5).md`, and later removes it with `--keep-history`. `rm plan.md` then deleted
that edit for good, although `plan.md` never had it. d96856e kept it.

**Cause.** [An earlier fix](rm-keeps-versions-in-removed-conflict-copies.md) made `list_discards` discard all versions
of a removed path that had ever been a conflict copy of the file.

**Fix.** The discard of a copy ends before its first version with other contents.

**Failed attempts.** None.

**Cost.** An edited copy can contain text of the deleted file. It stays in the history until `rm` names the copy.

**Test.** `deletion::deletion_keeps_the_edits_of_a_removed_conflict_copy`, which fails without the fix.
