# A staggered upgrade gets an honest provider avoided

Status: fixed. Rank 3. Promises: U1, E7.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** One provider upgrades from the first release two minutes before its peers while owners append and audit. It gets
`uncommitted` verdicts, is avoided for 30 days and loses its buckets to repairs.

**Cause.** Peer messages changed without a new `Hello::V1` or `LINK_PROTOCOL` version. The ledger accepts both releases, so
`fail_challenge` sees no partition and counts each verdict.

**Fix.** Partial. With [one excused lag period a month](full-disk-gets-provider-avoided.md), a run of the script left the provider not avoided. It
still got 48 `uncommitted` verdicts, and had lost one of its three buckets when the run ended. Only an upgrade from `678d78e` is affected.

**Failed attempts.** Cancelling those verdicts was rejected without being built. The provider really lacks the challenged entries, and B7 promises evidence
for a failed challenge. The ledger would also have to trust each provider's claim of its release.

The provider's log shows that the releases share neither the link's frames nor the fetch call, so it cannot catch up. While its two peers save
writes, it therefore fails challenges. Stopping those writes would break W5 and lapse the peers' receipts instead. That leaves a second,
first-release peer protocol in the provider, which was not built.

**Since 0.4.** Nodes [refuse the programs of earlier releases](../release-refusal.md), so this can no longer be triggered, and its expected-failure script is deleted.
