# A long `put` removes a file that a later `put` has confirmed

Status: fixed. Rank 2. Promises: F4.

**Found by** reading, during the fix of long-put-restores-deleted-file.

**Symptom.** A directory is moved out of the source, and a long `put` starts. The user moves it back and stores one of its files, with exit
0. The first `put` then removes it. It stays in the history. Shown with two vaults in one process.

**Cause.** The second `put` found the file stored and made no new version, so the base of the planned removal stayed current.

**Fix.** Before its commit, a `put` of the put state skips each removed tree that exists again, and exits 1.

**Failed attempts.** None.

**Cost.** One `lstat` per removed tree.

**Test.** `overlap::long_put_does_not_remove_a_tree_that_was_moved_back_and_stored`.
