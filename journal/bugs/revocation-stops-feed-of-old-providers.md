# One revocation during a rolling upgrade stops the feed of the bucket's providers that still run 0.4

Status: fixed. Rank 3. Found by an independent model-run test.

**Symptom.** After `devices revoke`, `bucketlog_ledger_feed_current` stays 0 on all three primaries. They remain `active`, `/health` answers 200, and nothing in their
logs names the cause or an upgrade. They still get new buckets, whose first `append` exits 4 ("catching up"). Existing buckets with three healthy primaries
keep working, and a later revocation still took effect.

**Cause.** The feed now carries `Record::Revocation` (tag 11), without a new protocol version. In 0.4, `bucketlog-rpc/src/ledger/feed.rs::receive_from_node`
cannot decode the batch, and requests it again indefinitely. A new `RulesVersion` alone does not fix this.

**Repeated** 3 of 3; the control with upgraded providers passes.

**Options.**

| Option | Outcome |
|---|---|
| Omit the new records from such a feed. | Rejected: the provider would enforce outdated access, and each later record would need its own conversion. |
| Refuse the feed with a message. | Useless: 0.4 logs a feed's errors only at the debug level. |
| Reject only heartbeats. | Rejected: a busy provider sends none. |
| **Reject its anchors.** | Chosen. 0.4 logs the rejection as a warning. The ledger lists the provider as offline, gives it no new bucket, and repairs its buckets after the usual delay. |

**Fix.** `SubmitRequest` has a `feed_version`, which the node checks before Raft, so replay does not depend on it. The `/health` page of 0.4 cannot be influenced.

**Cost.** A provider that is upgraded after the ledger, against the changelog's order, is offline from the ledger's upgrade on, and not only from the first new record.

**Test.** `anchor_of_a_provider_that_cannot_read_the_feed_is_rejected`.
