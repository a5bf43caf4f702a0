# A release after a restoration leaves the bucket sealed

Status: open. Rank 1. Found by an independent model-run test on real processes, with no provider fault.

**Symptom.** An accepted ledger loss gives up an activation, and the request of a later sealed migration back to a former primary. The bucket takes no writes although all providers run.
The earlier code stalled too, until its 24-hour timeout, which [could fork](resumption-after-ledger-loss-forks-bucket.md) and is gone.

**Cause, by reading.** After the restoration, the former primary's `Released` record names the epoch of the unconfirmed resumption. That retires it as a destination, so it never sends `ReportInactive`.

**Test.** None is in the repository, and no fix was attempted.
