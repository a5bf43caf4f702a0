# An audit passes while its provider may fetch blobs from its peers

Status: fixed. Rank 2. Promises: B10, B18.

**Found by** a review of the documented exceptions to the restriction of fetches.

**Symptom.** `audit` and `account audit` exit 0 for a provider that keeps declaring a lag, although its peers then supply it with
blobs on demand. A disk loss and a ledger outage permit the same.

**Cause.** The commands checked the answers, and not whether the provider could have fetched them.

**Fix.** The ledger tells when a provider's last recovery period ended. An audit waits up to 15 s for that, and is inconclusive if
a period overlaps it or the ledger does not answer.

**Failed attempts.** None. Refusing signed entries during a lag was not tried: it needs each peer's signed round on disk, and a
mistake would stall catch-ups.

**Cost.** Audits need the ledger, and exit 4 for an honest provider that lags. The fix missed
[fetches that the ledger does not see](audit-misses-unrecorded-fetches.md).

**Test.** `audits_are_inconclusive_while_a_primary_may_fetch_from_its_peers`.
