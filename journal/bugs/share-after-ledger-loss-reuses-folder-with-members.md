# After an accepted ledger loss, a new shared folder had an earlier folder's members

Status: fixed. Rank 1. Found by an independent model-run test. Release 0.4 has it.

**Symptom.** The ledger resumed from a backup that preceded a `share`. `rm` of that folder exited 0 and deleted nothing. The next `share` created the same bucket ID on the same primaries, which served the old log
and its policy, so the earlier members read the new folder. If the folder had been deleted before the loss, the primaries refused the new one, and `export` and `devices revoke` kept failing.

**Cause.** Only the ledger decided whether an index was unused.

**Fix.** The indexes of the vault's last 128 former folders are reserved too. `share` checks a new bucket for members before it copies a file, which covers a vault that was rolled back.
`rm` refuses a folder whose bucket the ledger has lost, and names the export and import that restore it.

**Cost.** `share` reads its bucket once more, and `rm` makes one ledger request for each own folder.

**Test.** `new_folder_gets_no_bucket_that_the_ledger_lost`, and `folder_that_the_ledger_lost_is_exported_and_is_deleted_only_after_its_import` for `rm`. Both failed without the fix. No test reaches the check for members.
