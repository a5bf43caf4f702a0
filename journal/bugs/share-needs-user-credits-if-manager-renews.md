# `share` needed the user's credits if the manager had renewed the vault

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom.** If the manager, and not the payer, had renewed the vault, `share` exited 1 with "has 0 credits". `import` failed likewise.

**Cause.** The owner had to buy the longest term that any account had prepaid for the source.

**Fix.** The owner buys only what it has prepaid itself, and the new bucket's payer only what that has prepaid. If a third account has prepaid more, `share` and `import` warn, and name it. That manager's `renew` and daemon report the bucket as unaccepted.
A manager that submits the request itself buys its whole term.

**Rejected without being built.** If the payer bought the manager's term, a user could appoint its own key, prepay ten years, and have the payer match that for each folder.

**Test.** `term_that_a_separate_manager_has_prepaid_needs_no_credits_of_the_user_and_is_reported` fails without the fix. The original script passes.

**Cost.** Such a bucket has a shorter term than its source until the manager pays.
