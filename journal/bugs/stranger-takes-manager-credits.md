# A stranger could make a company pay for its bucket, and keep the refund

Status: fixed. Rank 1. Promises: C6.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The stranger delegated its bucket to the company, waited for `account renew`, and deleted the bucket.

**Cause.** A delegation needs no consent of the manager, renewals covered every delegated bucket, and refunds knew only
the payer and the owner.

**Fix.** The ledger marks a new delegation as unaccepted until the manager names the bucket in a purchase. `account
renew` skips and reports such buckets. The ledger also keeps each account's share of the escrow, and refunds in
proportion (`market/shares.rs`).

**Failed attempts.** Rejected: refunds alone, because a stranger that runs the primaries collects anyway. Also treating
existing delegations as unaccepted, because their buckets would expire after the upgrade.

**Cost.** Version 3 of the rules. `account renew` lists the buckets twice. A bucket that several accounts pay for has
one more row. What a manager paid before the upgrade still counts as the payer's.

**Test.** `manager_renews_in_bulk_only_the_buckets_that_it_has_named_in_a_purchase` listed the bucket without the fix,
and `no_account_is_refunded_more_than_it_has_paid` found an account with a profit.
