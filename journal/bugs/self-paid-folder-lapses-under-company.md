# A folder of a vault that a manager renews was never renewed

**Found by** an independent model-run test.

**Symptom.** The daemon renewed the vault, and skipped the folder silently until it was pruned.

**Cause.** `share` asked only who had created the vault. The folder was then unaccepted for the manager.

**Fix.** `share` needs a request if a manager has accepted the vault. The daemon logs and counts due unaccepted buckets. See [derived buckets](../derived-buckets.md).

**Cost.** `share` makes further requests to the ledger, and fails until the company has paid a request for the folder. That was not measured.

**Test.** `folder_and_import_of_a_vault_that_a_manager_renews_need_its_payment`.
