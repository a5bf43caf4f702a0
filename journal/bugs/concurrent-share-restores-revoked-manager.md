# A `share` beside `manager revoke` gave the folder the revoked manager

**Found by** an independent model-run test.

**Symptom.** Both commands exited 0.

**Cause.** `share` copied a status from before the bucket's creation, and the revocation listed only the buckets that existed.

**Fix.** `share` reads the vault's status after it has created the bucket, so either it or the other command sees the change.

**Cost.** `share` reads the vault's status once more, and the other command lists the folders again. That was not measured.

**Test.** `manager_and_fund_reach_a_folder_that_is_shared_or_imported_while_they_run`.
