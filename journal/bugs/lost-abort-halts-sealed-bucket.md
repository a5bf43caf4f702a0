# A lost abort leaves the bucket sealed

Status: open. Rank 1. Found by an independent model-run test on real processes.

**Symptom.** An accepted ledger loss gives up the abort of a sealed migration, which its destinations have read and two old primaries have missed. The bucket takes no writes although all providers run.
The earlier code stalled too, until its 24-hour timeout, which [could fork](resumption-after-ledger-loss-forks-bucket.md) and is gone.

**Cause.** The retired destinations do not sign, the ledger does not abort the migration again, and only one old primary consents to a resumption.

**Test.** None is in the repository, and no fix was attempted.
