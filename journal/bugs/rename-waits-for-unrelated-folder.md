# Renaming a private note waits 25 s for an unrelated shared folder whose providers are down

Status: open. Rank 3. Found by an independent model-run test.


**Symptom.** An open note has left a healthy shared folder and has a queued edit. Another edit is queued in an unrelated folder whose providers are down. `rename_tree` of the private note succeeds after 25 s, in place of 0.1 s. By reading, `delete_tree` and `remove_tree` wait too.

**Cause.** `Namespace::flush_moved_edits` (bucketlog-files/src/namespace/documents.rs) awaits `flush_queue` for all folders, and filters by `roots` only afterwards.

**Repeats** 3 of 3, and the control passes. It is a regression of 9fd24078: the earlier wheel takes 0.1 s.

**Workaround.** Wait; nothing is lost.

**Test** `tests/known-bugs/3-bindings/rename-waits-for-unrelated-folder.py`, an expected failure.
