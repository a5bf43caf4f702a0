# An audit passes a provider that fetches blobs outside a recovery period

Status: fixed. Rank 2. Promises: B10, B18.

**Found by** a review of [the fix for recovery periods](audit-passes-during-recovery.md).

**Symptom.** A provider that has dropped a blob passes if a ledger outage of under 5 s lies within the audit, or if it declares each
requested blob lost. It also passes `account audit` while a peer is cut off from the ledger.

**Cause.** The client inferred from the ledger whether peers would have supplied blobs. A peer supplies them exactly when the ledger does not hear from it.

**Fix.** Each provider counts the fetches of old entries that it permits, from a random initial value. An audit reads both peers' counters before and
after it, and is inconclusive unless both are unchanged. This needs no clock.

**Failed attempts.** Rejected without being built: inferring fetches from gaps between heartbeats. A query can time out while heartbeats arrive, and a
threshold low enough for the 1.5 s timeout would make audits inconclusive under load.

**Cost.** A new request in the device protocol, so audits are inconclusive until the providers are upgraded. While one primary is down, the other
two are inconclusive. Fetches of entries from the last 10 s are not counted, because honest primaries make them under load.

**Test.** `audit_is_inconclusive_after_a_fetch_in_a_short_ledger_outage`, `audit_is_inconclusive_if_a_peer_restarts_or_does_not_answer` and
`audit_is_inconclusive_for_a_primary_that_declares_and_fetches_each_requested_blob`.
