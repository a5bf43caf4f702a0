# A primary passes an audit with blobs from a peer that stored their round late

Status: fixed. Rank 2.

**Found by** an argument in [conclusive-audits.md](../conclusive-audits.md#limits), and reproduced by a model-run test.

**Symptom.** A primary that has dropped a blob fetches it on demand and passes a client's audit, here with 8 of 8 samples. The two honest copies remain.

**Trigger.** An honest peer is paused or partitioned during a round, and processes the queued proposal within about 10 s before the fetch. The primary
must lack only entries of such rounds. A peer that copies the entries instead does not supply them. Without the pause, the same test has no passed sample.

**Cause.** The client waits `RECENCY_DELAY` after it read the checkpoint, and assumes that no audited entry is recent afterwards. But `EntryAges::is_recent` counts from the time at which
the supplier stored the checkpoint. For a recent entry, `find_restriction` returns before it reads the ledger or a lease, so the possession claim does not apply. The supplier's counter `supplied`
changes, but under a claim `check_no_supply` must ignore that, because one peer may lie.

**Fix.** A recent entry needs the caller's lease, as an entry of a lag period does, so a claim overrides recency on every path. `RECENCY_DELAY` is deleted.
A fetch beyond the end of the log is now limited to no entry, because the supplier could store the late round between the check and the read. [supply-leases.md](../supply-leases.md) has the options.

**Test.** `primary_that_fetches_from_a_delayed_peer_does_not_pass`, on three providers in one process. The test delays all inputs of the peer's shards. When it delayed only messages and reads,
the peer stored the entry during the pause, probably by a copy after the ledger's decision of the round.
