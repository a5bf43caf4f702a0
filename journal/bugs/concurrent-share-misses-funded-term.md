# A `share` beside `fund` gave the folder the old term

**Found by** an independent model-run test.

**Symptom.** The vault was paid for 300 days, and the folder for 30.

**Cause.** `share` copied a status from before the bucket's creation, and `fund` listed the folders before its payment.

**Fix.** `share` reads the vault's status after it has created the bucket, so either it or the other command sees the change. `fund` also lists the folders after its payment.

**Cost.** `share` reads the vault's status once more, and the other command lists the folders again. That was not measured.

**Test.** `manager_and_fund_reach_a_folder_that_is_shared_or_imported_while_they_run`.
