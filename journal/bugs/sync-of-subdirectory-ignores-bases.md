# `sync` of a subdirectory ignored its bases

Status: fixed. Rank 1. Promises: F4.

**Found by** an independent model-run test of the file commands.

**Symptom.** Deleted files returned and edits were reverted.

**Cause.** Nested targets had separate states.

**Fix.** All commands use the outermost state, which takes over nested ones. A replaced subdirectory counts as a copy.

**Failed attempts.** Refusing nested targets was rejected, because one `get /` would forbid every `sync` below it.

**Cost.** It caused regressions, of which `failed-get-then-sync-removes-files` and
`rebuilt-source-ignores-subdirectory-sync` have their own files.

**Test.** `nested_and_enclosing_targets_share_their_bases`, which fails without the fix.
