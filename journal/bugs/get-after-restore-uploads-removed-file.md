# `get --version`, `get` and `sync` uploaded a file that another device had removed

Status: fixed. Rank 2. Promises: F4.

**Found by** a model-run test, and reproduced in the simulation.

**Symptom.** A user restores an old tree, returns to the current one with `get`, and runs `sync`. Files that the bucket has removed since are uploaded.

**Cause.** `get --version` marks what it restores as an edit. A later `get` replaced only the paths that the bucket still has, so the other marks stayed.

**Fix.** `get` gives each such path the restored version as its base, and the intent `ConfirmRemoval`. `sync` neither uploads nor removes the file, and lists it
in `skipped`.

**Failed attempts.** Rejected in design: a plain base, with which `sync` removes the file. A user who restores one deleted file and then updates the tree with
`get` would lose the restore silently, as in [sync-removes-undeleted-file](sync-removes-undeleted-file.md). The state cannot tell the two intentions apart.

**Cost.** The user has to remove or `put` the file.

**Test.** The simulation's `get_cancels_the_restore_of_removed_items`, which failed without the fix.
