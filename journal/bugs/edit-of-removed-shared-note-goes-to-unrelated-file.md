# An edit of a removed shared note overwrote an unrelated file

An independent model-run test found it. `trip/note` and `work/todo` were created with equal contents, and `trip/note` was removed. Its editor's next save replaced `work/todo`, which the members of `work` then read.

**Cause.** The flush inferred a move from the equal file, and the editor followed it. No release had that.

**Fix.** A possible copy only makes the edit fail, and the edit stays queued. [The design](../moves-between-buckets.md) has the costs.

**Test.** `documents::identity::edit_of_a_removed_shared_file_changes_no_equal_file`
