# A long `put` restores a file that a later `put` and `rm` have deleted

Status: fixed. Rank 2. **Promises.** F4, F19. The fix of overlapping-puts-revert-edit covers edits only. d96856e shows it too.

**Found by** an independent model-run test of the file fixes.

**Symptom.** `put Documents` has read an edit of `notes/secret.md` and uploads a large file (the script pauses it with SIGSTOP). The user
deletes the file, stores that with `put Documents/notes Documents/notes`, and runs `rm` on it. Both exit 0. The first `put` then stores the
file again and exits 0. The deletion follows the edit in the same directory, so this is no concurrent edit and removal.

**Cause.** `skip_superseded_uploads` (vault `files/tree/push.rs`) uses `remote.get_current(path)`, which is `None` after a removal. The
first `put` has no pending commit yet that `rm` could cancel.

**Fix.** Before its commit, a `put` or `sync` of any state skips each item that has changed since the scan, if the path has since been
removed, or stored by the same profile. It exits 1. A file that still exists unchanged is stored, as if `rm` had run first.

**Failed attempts.** None.

**Cost.** One `lstat` per uploaded path.

**Test.** `overlap::long_put_does_not_restore_a_file_that_was_deleted_on_both_sides`.
