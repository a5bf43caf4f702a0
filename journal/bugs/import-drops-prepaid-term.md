# An import cut a prepaid term to 30 days

Status: fixed. Rank 1. Promises: B2.

**Found by** an independent model-run test of imports.

**Symptom.** After `fund --term 3000d` and an import, the current bucket was pruned after its initial term and grace
period.

**Cause.** The import bought capacity for the archive alone.

**Fix.** It buys the replaced bucket's plan and term, checks them again before the commit, copies the manager, and
prints the term. `--term` is the consent to buy less.

**Failed attempts.** Rejected in design: a term in the sign-up request, with which a user would spend the payer's
credits.

**Cost.** Both buckets are paid until `delete-bucket` refunds the old one. A user without credits needs the payer's
renewal of the new bucket, or `--term`.

**Test.** `import_copies_later_writes_and_keeps_the_term_the_quota_and_the_manager`. It was not run without the fix; the
reproduction script shows the symptom on d96856e.
