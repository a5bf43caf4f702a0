# A requested folder had a revoked manager

**Found by** an independent model-run test.

**Symptom.** After `share --request` and `manager revoke`, the company could still move the folder.

**Cause.** The bucket kept the delegation of its request.

**Fix.** `share` copies the vault's current delegation, whoever pays. See [derived buckets](../derived-buckets.md).

**Cost.** `share` makes further requests to the ledger, and fails until the company has paid a request for the folder. That was not measured.

**Test.** `requested_folder_gets_the_prepaid_term_and_the_current_delegation_of_its_vault`.
