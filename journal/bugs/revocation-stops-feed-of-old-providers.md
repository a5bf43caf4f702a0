# One revocation during a rolling upgrade stops the feed of the bucket's providers that still run 0.4

Status: open. Rank 3. Found by an independent model-run test.

**Symptom.** After `devices revoke`, `bucketlog_ledger_feed_current` stays 0 on all three primaries. They remain `active`, `/health` answers 200, and nothing in their
logs names the cause or an upgrade. They still get new buckets, whose first `append` exits 4 ("catching up"). Existing buckets with three healthy primaries
keep working, and a later revocation still took effect.

**Cause.** The feed now carries `Record::Revocation` (tag 11), without a new protocol version. In 0.4, `bucketlog-rpc/src/ledger/feed.rs::receive_from_node`
cannot decode the batch, and requests it again indefinitely. A new `RulesVersion` alone does not fix this.

**Repeated** 3 of 3; the control with upgraded providers passes.

**Test** None. Its reproduction runs an earlier release, and no fixture is recorded yet.
