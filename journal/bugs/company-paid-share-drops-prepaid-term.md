# A shared folder of a prepaid vault got only the initial term

**Found by** an independent model-run test.

**Symptom.** A company had prepaid a vault for 360 days. A requested folder got 30, and was pruned with its files.

**Cause.** The sign-up looked for prepaid buckets only among the folder's own indexes, and `share` compared no term if another account paid.

**Fix.** The sign-up buys the vault's prepaid term, and `share` moves no file before the folder has it. See [derived buckets](../derived-buckets.md).

**Cost.** `share` makes further requests to the ledger, and fails until the company has paid a request for the folder. That was not measured.

**Test.** `requested_folder_gets_the_prepaid_term_and_the_current_delegation_of_its_vault`.
