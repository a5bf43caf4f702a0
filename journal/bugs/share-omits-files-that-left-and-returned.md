# A shared folder lacked files that had left and returned during `share`

Status: fixed. Rank 2. It was found by reading, during the design of [the copy of `share`](../file-identity.md).

**Symptom.** While the last record of `share` is in flight, another device moves files out of the directory, runs `rm` in it, and moves them back. `share` exits 0, and only the vault's history has those files.

**Cause.** `rm` prunes the unfinished copy to the directory's current files. `Attach` compares only contents and attributes, which were equal again.

**Fix.** `Attach` expires unless it is the next entry after a check of the version numbers. The 16th attempt has no condition, so that an upload cannot block `share`, and then copies the files that have returned.
A hash of the version numbers would be exact, but release 0.4 would reject that record and keep the files in the vault.

**Cost.** While another device writes to the vault, `share` appends up to 15 more small records. A process that is killed in the 16th attempt copies nothing.

**Test.** `shares::folder_has_the_files_that_left_and_returned_during_share`, which failed without the fix.
