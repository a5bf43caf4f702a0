# After `get --version`, `sync` reverts a later edit and undoes `rm` of files that were restored at their current version

Status: fixed. Rank 1. Promises: F4, F7, F19.

**Found by** an independent model-run test of the clients.

**Symptom.** The laptop is behind, and runs `get notes DIR --version N`. Some files that it writes are at their current
version, as is usual when a tree is restored. The desktop then edits one and runs `rm` on another. The laptop's `sync`
gives the name back to the older contents (the later edit becomes a conflict copy), uploads the deleted file, and exits
0. The laptop edited nothing and rolled back neither file.

**Cause.** The end of a download (vault `files/tree/pull.rs:359`) sets `Intent::RestoredVersion` and no base for each
file of `GetVersion`, also for the current version. `infer_bases` (`bases.rs`) now skips such paths, so they count as
edits.

**Fix.** At its end, `get --version` removes the mark of each file that has the current contents. A killed one leaves
it.

**Failed attempts.** None.

**Cost.** None.

**Test.** `bases::restored_version_that_was_current_is_no_edit`.
