# A repair let a bucket be deleted within its purchased term

Status: fixed. Rank 1. Promises: C3, B2.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A repair to a provider at `max_price` spent a year's escrow at once, and `provider prune` deleted the
bucket.

**Cause.** The protection from deletion was capped at twice the shortened term.

**Fix.** It lasts for the whole old term and its grace period.

**Failed attempts.** Rejected: refusing the expensive repair leaves the bucket with two copies.

**Cost.** Version 3 of the rules. The primaries hold such a bucket unpaid, and it is read-only until somebody pays.

**Test.** `repair_to_an_expensive_provider_does_not_bring_the_deletion_forward`. Without the fix, the bucket was closed
early.
