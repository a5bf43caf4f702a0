# An import of a shared folder switches a profile away from its vault

Status: fixed. Rank 1.

**Found by** a load run of 11 writers in one shared folder, with killed nodes, revocations and an import.

**Symptom.** A device that ran `put -` during the import printed "this profile now uses bucket 2147483649". A member's commands then failed, because it has no such bucket. The owner's
device took the folder's bucket for its vault, so its later writes went to the wrong paths there. Members could have read those that were meant for the vault.

**Cause.** `FileError::BucketReplaced` has only an index, which the CLI took for the vault's. The namespace follows a folder's import by repeating the operation, but it cannot repeat a
stream, and returned that error unchanged. A transfer's report could contain it too. The reverse was possible as well: `share` could take the vault's new index for the folder's.

**Fix.** A folder's error becomes `ShareReplaced`, which has no index and exits 4. The namespace finds the successor from the folder's own index. It and the CLI accept no index of another lineage.

**Test.** `import_of_a_folder_during_an_upload_leaves_the_profile_on_its_vault`.
