# A release after a restoration leaves the bucket sealed

Status: fixed. Rank 1. Found by an independent model-run test on real processes, with no provider fault.

**Symptom.** An accepted ledger loss gives up an activation, and the request of a later sealed migration back to a former primary. The bucket takes no writes although all providers run.
The earlier code stalled too, until its 24-hour timeout, which [could fork](resumption-after-ledger-loss-forks-bucket.md) and is gone.

**Cause, by reading.** After the restoration, the former primary's `Released` record names the epoch of the unconfirmed resumption. That retires it as a destination, so it never sends `ReportInactive`.

**Fix.** The ledger releases no former primary while it awaits a lost activation. A release before the seal is posted names the restored epoch, which a destination of a later one ignores.

**Cost.** Former primaries keep their copies until the bucket resumes or is deleted.

**Test.** `former_primary_is_retained_while_the_ledger_awaits_a_lost_activation` failed without the fix.
