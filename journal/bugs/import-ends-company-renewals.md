# A plain `import` ended a company's renewals

**Found by** an independent model-run test.

**Symptom.** The daemon skipped the old bucket as replaced and the new one as unaccepted. Both were pruned.

**Cause.** The import made the user the payer without looking at the old bucket's.

**Fix.** It fails unless the company has created the bucket, or the user has revoked the delegation. See [derived buckets](../derived-buckets.md).

**Cost.** A user who wants to pay from now on runs `manager revoke` first.

**Test.** `user_pays_for_an_import_only_after_leaving_the_company_and_within_the_limit` and `folder_and_import_of_a_vault_that_a_manager_renews_need_its_payment`.
