# After `rm` of a directory and a `put` of one of its files, `sync` uploads all the others

Status: fixed. Rank 1. **Promises.** F4, F19. The fix of sync-after-put-undoes-rm is incomplete. d96856e shows it too.

**Found by** an independent model-run test of the file fixes.

**Symptom.** `put Documents`; `rm Documents/tax`; `put Documents/tax/summary.md Documents/tax/summary.md`; `sync Documents Documents`. It
uploads the deleted, unchanged `tax/secret.pdf` and exits 0. A `put` of a subdirectory does the same (once).

**Cause (by reading).** `Intent::Removed` exists only at the path that `rm` named. The second `put` creates that directory implicitly, so
`reset_implicit_directories` (vault `files/tree/push.rs`) calls `set_base` on it, which erases the intent.

**Fix.** A fact about a subtree no longer lives in the intent of one path, which every new base ends. `Intent::Removed` is gone. The marks
are a map of their own (`files/tree/lost.rs`), which `copy_tree` copies with the bases. Only a `put` or `sync` ends one, and only for the
paths that it has scanned. This also fixes a `get` in place of the second `put`.

**Failed attempts.** Rejected by reading. Keeping the bases at `rm` is exact, but keeps every deleted name in the profile, and grows the put
state with each dated backup that is stored and removed. Dropping the marks and always consulting the history removes a file that the user
has just moved back. Lowering the first unsynced version instead is undone by an overlapping `put`.

**Cost.** The put state keeps the path that `rm` named until a `put` covers it.

**Test.** `sources::command_inside_a_deleted_tree_does_not_make_sync_upload_the_rest` and
`version_that_is_restored_into_a_removed_tree_is_uploaded`. `file_that_is_moved_back_is_uploaded_if_a_put_has_followed_rm` checks that marks
end, and also passed before.
