# The first `sync` after `share` undid a `chmod` of the folder's directory

Status: fixed. Rank 4. Found by an independent model-run test. It was a regression of [folder-mode-and-time-are-not-transferred](folder-mode-and-time-are-not-transferred.md), and was never released.

**Cause.** The folder's first pass had no base for its root's attributes, so it took both sides for changed and intersected their modes.

**Fix.** The relocation of the bases into the folder also takes the attributes of that directory's base.

**Cost.** None.

**Test.** `first_sync_after_share_transfers_a_changed_mode_of_the_folders_directory`. It failed without the fix.
