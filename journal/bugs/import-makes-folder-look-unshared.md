# An import made a shared folder look unshared

An independent model-run test found this. A member's `sync` skipped the folder and exited 0.

**Cause.** By reading, the import was committed between the request to the ledger and that for the policy, which the old
bucket refused.

**Fix.** `recover_share` asks the ledger again before it reports the end of the access.

**Cost.** Such a refusal takes one more request to the ledger. That was not measured.

**Test.** No test shows this race, and the fix is unconfirmed.
