# After `rm` of a directory and a `put` of one of its files, `sync` uploads all the others

Status: open. Rank 1. **Promises.** F4, F19. The fix of sync-after-put-undoes-rm is incomplete. d96856e shows it too.

**Found by** an independent model-run test of the file fixes.

**Symptom.** `put Documents`; `rm Documents/tax`; `put Documents/tax/summary.md Documents/tax/summary.md`; `sync Documents Documents`. It
uploads the deleted, unchanged `tax/secret.pdf` and exits 0. A `put` of a subdirectory does the same (once).

**Cause (by reading).** `Intent::Removed` exists only at the path that `rm` named. The second `put` creates that directory implicitly, so
`reset_implicit_directories` (vault `files/tree/push.rs`) calls `set_base` on it, which erases the intent.

**Fix.** None has been attempted yet.

**Failed attempts.** None.

**Cost.** None.

**Test.** [An expected failure](../../tests/known-bugs/1-files/put-below-removed-directory-undoes-rm.py).
