# After a roll-back and `mv` of a shared folder, `sync` removes newer files

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** A file that was newer than the archive went to `.bucketlog-kept`, and no bucket had it.

**Cause.** The folder's bases moved without a check against its current log.

**Fix.** A relocation corrects them against that log first. It cannot if the user has left the folder or lost access, and the file then still goes to `.bucketlog-kept`. See [the design](../sync-bases-between-buckets.md).

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `shares::moves::file_that_is_newer_than_a_roll_back_is_stored_after_its_folder_has_moved`.
