# `rm` left a folder that the ledger had lost, if the device had never opened it

Status: fixed. Rank 2. It was the remainder of [share-after-ledger-loss-reuses-folder-with-members](share-after-ledger-loss-reuses-folder-with-members.md).

**Symptom.** The ledger resumed from a backup that preceded a `share`. On a device that had never opened the folder, `rm` exited 0, and the members kept their access.

**Cause.** That device has no record of the bucket. It has the same state as after an import to another network that left the folder out.

**Fix.** `rm` refuses both cases and names them, and `--allow-missing` selects the second. The first draft allowed that `rm`, on the wrong belief that a refusal would make such a folder permanent.

**Cost.** Only the command line can remove a folder that an import has left out.

**Test.** `new_folder_gets_no_bucket_that_the_ledger_lost`. Without this fix, its `rm` exited 0.
