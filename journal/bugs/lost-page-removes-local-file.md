# After the loss of a page of current files, `sync` deletes local files

Status: fixed. Rank 2. Promises: F10, F4.

**Found by** an independent model-run test of the fixes.

**Symptom.** After an import without that page, `sync` exits 0 and removes a local file that has an old version. Nobody
had removed it.

**Cause.** The first fix of [rm-after-salvage-deletes-all-files](rm-after-salvage-deletes-all-files.md) ended the
history of a path without a current row with a removal.

**Fix.** Such a path returns to its last state that is not discarded, which `sync` handles like any rollback. A device
that finds a lost page loads the history, so that all devices agree on that state.

**Failed attempts.** The invented removal.

**Cost.** The path is outdated until a device uploads it, as the warning says. If a history page is lost instead, its
removals are unknown, so an outdated device [uploads those files again](lost-history-page-undoes-rm.md).

**Test.** `losses::sync_removes_no_file_whose_current_version_is_lost`.
